package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Change;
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
              settings -> settings.withFirstFormat(5), Federation.Options.PRODUCTION.replica()),
          List.of("a.test", "b.test"));
  private final SimulatedDomain home = federation.domain("b.test");

  @Test
  void aLastOwnerLeavesAfterTheUpgrade() {
    federation.enrol(BOB);
    var _ = home.call(domain -> new BlockList(domain, BOB).add(ANN, 0));
    List<Op> foisting =
        List.of(new Op.SetParticipant(BOB, Role.OWNER), new Op.SetParticipant(ANN, Role.EDITOR));
    var _ = write(ANN).create(SPAM, foisting);
    federation.await("he is leaving", () -> Access.isLeaving(copy(), BOB));
    forgetReviews();
    federation.runFor(ofSeconds(10));
    assertThat(copy().locals()).containsExactly(BOB);

    leader().leadership().send(Stored.write(Stored.put(Keys.SWEPT.of(), ByteString.EMPTY)));
    federation.runFor(ofSeconds(1));
    home.nodes().forEach(SimulatedNode::kill);
    home.nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));

    assertThat(copy().locals()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewerHostThatRefusesHisDepartureGetsAnother(boolean friendAddsHim) {
    String cat = "cat@a.test";
    federation.enrol(BOB);
    var _ = home.call(domain -> new BlockList(domain, BOB).add(ANN, 0));
    if (!friendAddsHim) {
      var _ = home.call(domain -> new BlockList(domain, BOB).add(cat, 0));
    }
    SimulatedDomain hosts = federation.domain("a.test");
    var _ = hosts.call(node -> node.operator().finishUpgrade());
    federation.runFor(ofSeconds(5));
    Write anns = write(ANN);
    Write cats = write(cat);
    federation.linkDown("b.test");
    List<Op> people =
        List.of(new Op.SetParticipant(BOB, Role.EDITOR), new Op.SetParticipant(cat, Role.EDITOR));
    var _ = hosts.call(_ -> anns.create(SPAM, people));
    var demotion = new Change.Plain(List.of(new Op.SetParticipant(BOB, Role.READER)));
    var _ = hosts.call(_ -> cats.apply(SPAM, demotion));

    federation.heal("b.test");
    federation.runFor(ofSeconds(30));

    assertThat(copy().version()).isEqualTo(friendAddsHim ? 2 : 3);
    assertThat(copy().locals().contains(BOB)).isEqualTo(friendAddsHim);
  }

  private Write write(String author) {
    SimulatedNode host = federation.domain("a.test").leader();
    var caller = new Write.Caller(author, federation.account(author).token(), "spam", 0);
    return new Write(host.domain(), host.process(), caller);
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
