package org.lattice.simulation.field;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.simulation.Audits;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/**
 * Bob types, and c.test misses his last keys, which a recovery then gives up. At a later restore
 * the host first takes them from b.test, in one block with the others, and must cut that block.
 */
class CutBranchTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String D = "d.test";
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String CAROL = "carol@c.test";
  private static final String PAD = "a.test/pad";

  /** The last version that both branches have. */
  private static final long COMMON = 4;

  private final Federation federation = Federation.of(1, A, B, C, D);
  private final SimulatedDomain host = federation.domain(A);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsKeptVerifiesOnEveryNode(boolean blockEndsAtTheCut) throws Exception {
    takeTheAbandonedBranch(blockEndsAtTheCut);

    federation.heal(C);
    federation.await("c.test has reported", () -> !unreported().contains(C));

    assertVerifies();
  }

  @Test
  void evenIfTheLeaderAndTheWitnessAreLostAtTheCut() throws Exception {
    takeTheAbandonedBranch(false);
    SimulatedNode leader = host.leader();

    federation.heal(C);
    federation.await("it is cut", () -> copy(leader).version() == COMMON);
    leader.kill();
    federation.linkDown(C);
    federation.runFor(ofSeconds(5));
    leader.restart();
    host.call(domain -> domain.operator().overrideRecovery());

    assertVerifies();
  }

  private void takeTheAbandonedBranch(boolean blockEndsAtTheCut) {
    User alice = federation.user(ALICE);
    alice.create("pad", ">", List.of(BOB, CAROL));
    federation.runFor(ofSeconds(3));
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    User carol = federation.user(CAROL);
    carol.open(PAD);
    User bob = federation.user(BOB);
    OpenConversation pad = bob.open(PAD);
    store(B);
    write(pad, "aaa");
    federation.await("c.test has it", () -> copy(federation.domain(C).leader()).version() == 4);
    federation.linkDown(C);
    write(pad, "xxx");
    store(B);
    List.of(alice, bob, carol).forEach(user -> user.client().disconnect());

    federation.linkDown(B);
    host.restore(backup, 3);
    federation.runFor(ofSeconds(1)); // The host's last repairs must not reach c.test after all.
    federation.heal(C);
    federation.await("it is back", () -> unreported().equals(List.of(B)));
    host.call(domain -> domain.operator().overrideRecovery());
    if (blockEndsAtTheCut) {
      store(C);
    }
    User again = federation.user(ALICE);
    write(again.open(PAD), "k");
    federation.await("c.test has it", () -> copy(federation.domain(C).leader()).version() == 5);
    again.client().disconnect();
    store(C);

    federation.linkDown(C);
    host.restore(backup, 3);
    federation.heal(B);
    federation.await("b.test has reported", () -> unreported().equals(List.of(C)));
    assertThat(copy(host.leader()).version()).isEqualTo(7);
    store(A);
  }

  private void assertVerifies() throws Exception {
    federation.runFor(ofSeconds(5));
    host.nodes().forEach(SimulatedNode::restart);
    for (SimulatedNode node : host.nodes()) {
      var audit = Audits.of(federation, node, PAD, federation.trust().keyring(A));
      assertThat(audit.document().version()).isEqualTo(COMMON + 1);
    }
    federation.enrol("dan@d.test");
    federation.user(ALICE).open(PAD).edit(edit -> edit.setParticipant("dan@d.test", Role.EDITOR));
    federation.runFor(ofSeconds(5));
    assertThat(text(federation.user("dan@d.test").open(PAD))).isEqualTo(">aaak");
  }

  /** Each key is a version. */
  private void write(OpenConversation open, String keys) {
    for (int i = 0; i < keys.length(); i++) {
      type(open, keys.substring(i, i + 1));
      federation.await("it is saved", () -> open.saveState() == SaveState.SAVED);
    }
  }

  /** Ends a block on each node. */
  private void store(String domain) {
    for (SimulatedNode node : federation.domain(domain).nodes()) {
      federation.await("it is stored", node.domain().operator().flush()::isDone);
    }
  }

  private List<String> unreported() {
    return host.leader().domain().inspector().status().unreported();
  }

  private static ConversationCopy copy(SimulatedNode node) {
    return requireNonNull(node.domain().services()).ledger().conversation(PAD);
  }
}
