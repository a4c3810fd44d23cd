package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.domain.admin.Accounts;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

class SignInTest extends Story {
  @Test
  void aNodeThatIsBehindDoesNotWelcomeAnEndedToken() {
    String token = Accounts.tokenId(federation.account(ALICE).token());
    federation.runFor(ofSeconds(1));
    SimulatedDomain domain = federation.domain(A);
    SimulatedNode leader = domain.leader();
    SimulatedNode behind = domain.nodes().get((leader.number() + 1) % SimulatedDomain.NODES);
    domain.network().clog(leader.number(), behind.number(), ofMillis(300));
    var revoked = leader.domain().accounts().revokeToken("alice", token);
    federation.await("the revocation", revoked::isDone);

    RawClient late = new RawClient(federation, ALICE, behind);
    federation.await("its answer", late::isClosed);

    assertThat(late.received(ServerMessage::hasWelcome)).isEmpty();
    assertThat(late.received(ServerMessage::hasGoodbye))
        .extracting(message -> message.getGoodbye().getCause())
        .containsExactly(Goodbye.Cause.UNAUTHORIZED);
  }
}
