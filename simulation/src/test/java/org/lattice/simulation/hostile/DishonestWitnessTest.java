package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.testing.Forgery;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.trust.Keyring;

/**
 * A host is restored to version 1 of a conversation that had reached version 2. One follower is
 * honest. The other can delay the recovery, but not change the history.
 */
class DishonestWitnessTest extends HostileStory {
  private final SimulatedDomain host = federation.domain(A);
  private final OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));
  private final OpenConversation bob = user(BOB, 0).open(alice.id());
  private ByteString backup = ByteString.EMPTY;

  @BeforeEach
  void backUpAndTypeOn() {
    CompletableFuture<ByteString> taken = host.backUp(host.leader());
    federation.await("the backup is taken", taken::isDone);
    backup = taken.join();
    type(alice, "tail");
    pause(3);
  }

  @Test
  void oneThatClaimsToHoldNothingHidesNothing() {
    host.restore(backup, 3);
    type(bob, "!");

    awaitText(alice, ">tail!");
    assertThat(status(B).stopped()).isEmpty();
    pause(5);
  }

  @Test
  void aSilentOneHoldsUpEditsUntilTheOperatorOverrides() {
    evil.setAnswering(false);

    restoreAndOverride();
  }

  @Test
  void oneThatInventsHistoryIsCaught() throws Refusal {
    shelveInvention(trust.keyring(EVIL));

    restoreAndOverride();

    assertThat(peer(A, EVIL).lastError()).contains("signed by evil.test, not a.test");
  }

  @Test
  void oneThatReusesTheHostsSignatureIsCaught() throws Refusal {
    Segment real = pushed();
    Segment invented = invention(trust.keyring(EVIL)).signed(requireNonNull(real.head()));
    evil.shelve(A, List.of(real, invented), List.of());

    restoreAndOverride();

    assertThat(peer(A, EVIL).lastError()).contains("was not signed by a.test");
  }

  @Test
  void oneThatStoleTheHostsKeyStillCannotBreakItsLog() throws Refusal {
    shelveInvention(trust.keyring(A));

    restoreAndOverride();

    assertThat(peer(A, EVIL).lastError()).contains(alice.id());
  }

  private void restoreAndOverride() {
    host.restore(backup, 3);
    type(bob, "!");
    pause(30);
    assertThat(status(A).unreported()).containsExactly(EVIL);
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);
    assertThat(head(A, alice.id()).hash()).isEqualTo(bob.hash());
    host.call(domain -> domain.operator().overrideRecovery());
    awaitText(alice, ">tail!");
    awaitText(bob, ">tail!");
  }

  private void shelveInvention(Keyring signer) throws Refusal {
    evil.shelve(A, List.of(pushed(), invention(signer)), List.of());
  }

  /** The real version 2. */
  private Segment pushed() {
    return evil.heard().stream()
        .flatMap(packet -> packet.getSegmentsList().stream())
        .map(Stored::segment)
        .toList()
        .getLast();
  }

  /** A version 3 in Alice's name, which does not fit the document. */
  private Segment invention(Keyring signer) throws Refusal {
    Delta delta =
        Delta.of(
            new WriterId(ALICE, 9),
            1,
            2,
            alice.hash(),
            ByteString.EMPTY,
            List.of(insert(1000, Forgery.TEXT)));
    Entry entry = Entry.of(delta, delta.ops(), evil.wallMillis());
    Version version = new Version(3, entry, entry.hashAfter(alice.hash()), null);
    return new Segment(
        alice.id(),
        alice.hash(),
        List.of(version),
        signer.sign(List.of(Leaves.head(alice.id(), 3, version.hash()))).getFirst());
  }
}
