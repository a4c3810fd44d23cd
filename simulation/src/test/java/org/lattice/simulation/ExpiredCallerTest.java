package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.AccountTokens;

/** A call that has waited looks at its token again, without the log. */
class ExpiredCallerTest extends CallStory {
  @Test
  void itsExpiryCountsBeforeThatIsLogged() {
    SimulatedNode node = nodeOf(ALICE);
    AccountTokens tokens = node.domain().accounts().tokens();
    var account = await(tokens.authenticate(federation.account(ALICE).token())).orElseThrow();
    var limits = new TokenLimits(null, null, node.process().wallMillis() + 30_000);
    String token = await(tokens.issue(account, "brief", null, limits));
    assertThat(tokens.knownOwner(token)).isEqualTo("alice");

    node.moveClock(30_000);

    assertThat(tokens.knownOwner(token)).isNull();
  }
}
