package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.testing.Forgery;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/**
 * A follower has a valid key of the host. When the host is restored, it offers a version 2 of its
 * own making, with a later time than the real one.
 */
class StolenKeyRecoveryTest extends HostileStory {
  private final SimulatedDomain host = federation.domain(A);
  private final OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void itReplacesNeitherTheBackupNorWhatAnHonestFollowerGaveBack(
      boolean inBackup, boolean restoredBefore) throws Refusal {
    if (restoredBefore) {
      host.restore(backUp(), 3);
      pause(10);
    }
    ByteString first = alice.hash();
    ByteString early = backUp();
    ByteString saved = typeOn();
    ByteString backup = inBackup ? backUp() : early;
    shelveInvention(first);

    evil.setAnswering(false);
    host.restore(backup, 3);
    pause(10);
    assertThat(status(A).unreported()).containsExactly(EVIL);
    evil.setAnswering(true);
    host.nodes().forEach(SimulatedNode::restart); // So that it is asked again.
    pause(60);

    assertThat(head(A, alice.id()).hash()).isEqualTo(saved);
    assertThat(status(A).unreported()).containsExactly(EVIL);
    assertThat(peer(A, EVIL).lastError()).contains(alice.id(), "another history");
    host.call(domain -> domain.operator().overrideRecovery());
    type(alice, "!");
    awaitText(user(BOB, 0).open(alice.id()), ">tail!");
  }

  @Test
  void ifItAnswersFirstTheRecoveryDoesNotEndOnItsHistory() throws Refusal {
    ByteString first = alice.hash();
    ByteString early = backUp();
    ByteString saved = typeOn();
    shelveInvention(first);
    federation.linkDown(B);
    federation.linkDown(C);

    host.restore(early, 3);
    pause(10);
    federation.heal(B);
    federation.heal(C);
    pause(60);

    assertThat(status(A).unreported()).containsExactly(B);
    // The operator shuts the thief out, and starts again.
    evil.setAnswering(false);
    host.restore(early, 3);
    pause(30);
    host.call(domain -> domain.operator().overrideRecovery());
    assertThat(head(A, alice.id()).hash()).isEqualTo(saved);
  }

  @Test
  @ExpectedToFail(
      value = "U17: the host could have signed all that the thief did",
      withExceptions = AssertionError.class)
  void itAddsNothingToTheEnd() throws Refusal {
    ByteString first = alice.hash();
    ByteString backup = backUp();
    shelveInvention(first);
    alice.close();

    host.restore(backup, 3);
    pause(60);

    assertThat(head(A, alice.id()).hash()).isEqualTo(first);
  }

  private ByteString typeOn() {
    type(alice, "tail");
    pause(10);
    return alice.hash();
  }

  private ByteString backUp() {
    return host.call(_ -> host.backUp(host.leader()));
  }

  private void shelveInvention(ByteString first) throws Refusal {
    Delta delta =
        Delta.of(
            new WriterId(ALICE, 9),
            1,
            1,
            first,
            ByteString.EMPTY,
            List.of(insert(0, Forgery.TEXT)));
    Entry entry = Entry.of(delta, delta.ops(), evil.wallMillis());
    Version version = new Version(2, entry, entry.hashAfter(first), null);
    Version created = host.call(node -> node.inspector().history(alice.id(), 0, 1)).getFirst();
    Segment both =
        new Segment(
            alice.id(),
            Conversation.firstHash(alice.id()),
            List.of(created, version),
            trust.keyring(A).sign(List.of(Leaves.head(alice.id(), 2, version.hash()))).getFirst());
    evil.shelve(A, List.of(both), List.of());
  }
}
