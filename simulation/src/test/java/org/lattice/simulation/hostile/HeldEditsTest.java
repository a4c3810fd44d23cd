package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Delta;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/**
 * Bob's server holds three of his deltas, and his device is gone. The host answers them with
 * history that fails its check only after it has been logged.
 */
class HeldEditsTest extends HostileStory {
  private final ScriptedHistory pad = evesPad("pad");
  private List<Delta> held = List.of();

  @BeforeEach
  void typeAndLeave() {
    evil.publish(B, pad, 0);
    User bob = user(BOB, 0);
    OpenConversation open = bob.open(pad.id());
    List.of("one ", "two ", "three").forEach(word -> type(open, word));
    federation.await("they are held", () -> open.saveState() == SaveState.HELD);
    bob.client().disconnect();
    pause(5);
    held = submitted();
    assertThat(held).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void thoseInABadBlockAreSentAgain(int answered) {
    ScriptedHistory bad = pad.branchAt(2);
    held.subList(0, answered).forEach(bad::order);
    spoil(bad);

    pushOnce(bad, 2);

    assertSentAgainAndSaved(held);
  }

  @Test
  void theyComeBackFromBlocksThatWereStoredBeforeARestart() {
    ScriptedHistory bad = pad.branchAt(2);
    spoil(bad);
    held.forEach(delta -> bad.forge(delta, delta.ops(), bad.sign(delta, trust.keyring(B))));
    // The leader checks two changed conversations a second, so these keep it from this one.
    for (int i = 0; i < 200; i++) {
      evil.publish(B, evesPad("other" + i), 0);
    }
    pause(1);
    evil.publish(B, bad, 2);
    pause(40);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    pause(5);
    assertThat(head(B, pad.id()).version()).isEqualTo(bad.version());
    assertThat(status(B).counters().outboxBytes()).isZero();
    evil.shelve(B, pad, 1);

    user(BOB, 0).open(pad.id());

    assertSentAgainAndSaved(held);
  }

  @Test
  void oneThatWasSavedAndIsReplayedInTheBadBlockIsNotSentAgain() {
    pad.order(held.getFirst());
    evil.publish(B, pad, 2);
    pause(2);
    ScriptedHistory bad = pad.branchAt(3);
    held.forEach(delta -> bad.forge(delta, delta.ops(), bad.sign(delta, trust.keyring(B))));

    for (Segment segment : bad.segmentsAfter(3, 1)) {
      evil.push(B, List.of(segment.bytes()));
    }

    assertSentAgainAndSaved(held.subList(1, 3));
  }

  @Test
  void aForgeryInTheirPlaceLeavesTheirTextAndIsNeverSignedByBobsServer() {
    ScriptedHistory bad = pad.branchAt(2).order(held.get(0));
    Delta real = held.get(1);
    Delta forged =
        Delta.of(
            real.writer(),
            real.number(),
            real.baseVersion(),
            real.baseHash(),
            real.previous(),
            List.of(insert(0, Forgery.TEXT)));
    bad.order(forged, bad.sign(real, trust.keyring(B)));

    pushOnce(bad, 2);

    assertThat(sentAfterTheCut()).containsExactly(held.get(0));
    var kept = federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list());
    assertThat(kept.texts()).extracting(RefusedTexts.Text::text).containsExactly("two three");
  }

  private void spoil(ScriptedHistory history) {
    Forgery.WRONG_REBASE.commit(history, CAROL, trust);
  }

  /** As one segment, which the host does not supply again. */
  private void pushOnce(ScriptedHistory history, long after) {
    Segment segment = history.segment(after, history.version());
    evil.shelve(B, pad.segmentsAfter(0, 1), history.signerInfos());
    evil.push(B, List.of(segment.bytes()));
  }

  private void assertSentAgainAndSaved(List<Delta> unanswered) {
    assertThat(sentAfterTheCut()).isEqualTo(unanswered);
    long version = pad.version();
    unanswered.forEach(pad::order);
    evil.publish(B, pad, version);

    awaitText(user(BOB, 0).open(pad.id()), "hi>one two three");
    assertThat(status(B).counters().outboxBytes()).isZero();
  }

  private List<Delta> sentAfterTheCut() {
    pause(5);
    assertThat(head(B, pad.id()).version()).isEqualTo(pad.version());
    evil.heard().clear();
    pause(30);
    return submitted();
  }

  private List<Delta> submitted() {
    return evil.heard().stream()
        .flatMap(packet -> packet.getSubmission().getDeltasList().stream())
        .map(submitted -> submitted.getDelta())
        .distinct()
        .map(Stored::delta)
        .toList();
  }
}
