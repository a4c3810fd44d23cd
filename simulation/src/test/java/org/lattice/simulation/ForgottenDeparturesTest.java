package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Write;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.service.Services;

/** Release 0.4.0 was done with a blocked person's invitation once the departure was on its way. */
class ForgottenDeparturesTest {
  private static final String ANN = "ann@a.test";
  private static final String BOB = "bob@b.test";
  private static final String SPAM = "a.test/spam";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(4), Federation.Options.PRODUCTION.replica()),
          List.of("a.test", "b.test"));
  private final SimulatedDomain home = federation.domain("b.test");

  @Test
  void aLastOwnerLeavesOnceTheUpgradeIsFinished() {
    federation.enrol(BOB);
    var _ = home.call(domain -> new BlockList(domain, BOB).add(ANN, 0));
    SimulatedNode host = federation.domain("a.test").leader();
    var caller = new Write.Caller(ANN, federation.account(ANN).token(), "spam", 0);
    List<Op> foisting =
        List.of(new Op.SetParticipant(BOB, Role.OWNER), new Op.SetParticipant(ANN, Role.EDITOR));
    var _ = new Write(host.domain(), host.process(), caller).create(SPAM, foisting);
    federation.await("he is leaving", () -> Access.isLeaving(copy(), BOB));
    forgetReviews();
    federation.runFor(ofSeconds(10));
    assertThat(copy().locals()).containsExactly(BOB);

    var _ = home.call(node -> node.operator().finishUpgrade());
    federation.runFor(ofSeconds(10));

    assertThat(copy().locals()).isEmpty();
  }

  private void forgetReviews() {
    List<Row> rows = new ArrayList<>();
    byte[] table = Keys.REVIEW.of();
    leader()
        .ledger()
        .store()
        .scan(table, Keys.end(table), (key, _) -> rows.add(Stored.delete(key)));
    leader().leadership().send(Stored.write(rows));
  }

  private ConversationCopy copy() {
    return leader().ledger().conversation(SPAM);
  }

  private Services leader() {
    return ShardStory.services(home.leader(), 0);
  }
}
