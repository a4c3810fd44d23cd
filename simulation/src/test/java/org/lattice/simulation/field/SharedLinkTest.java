package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.relay.fault.Impairment;
import org.lattice.simulation.Story;

/** An import that would fill a thin link by itself leaves room for other history. */
class SharedLinkTest extends Story {
  private static final int MBIT_S = 4;
  private static final int HISTORY_BYTES = 1_000_000;
  private static final int PASTE_BYTES = 70_000;

  private final Random random = new Random(1);
  private final OpenConversation imported = startPad(BOB);
  private final OpenConversation archive = federation.user(ALICE).create("archive", ">", List.of());

  @BeforeEach
  void fillTheLink() {
    for (int i = 0; i < HISTORY_BYTES / 20_000; i++) {
      type(archive, noise(20_000));
    }
    awaitSaved(archive);
    var _ = federation.user(BOB).open(PAD);
    federation.relay().change(faults -> faults.impair(thin(faults.impairment())));
    for (int i = 0; i < 50; i++) {
      importMore();
    }
    archive.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    awaitSaved(archive);
  }

  @Test
  void historyThatSomeoneWaitsForGetsAFairShare() {
    var _ = federation.user(BOB).client().open(archive.id(), new Told());

    assertThat(shareOfTheLink()).isBetween(0.4, 0.6);
  }

  @Test
  void historyThatNobodyWaitsForIsNotStarved() {
    assertThat(shareOfTheLink()).isGreaterThan(0.2);
  }

  /** Of what arrived while the history did. */
  private double shareOfTheLink() {
    long importedBefore = checker.history(PAD).stored(B);
    for (int i = 0; i < 400 && !hasArrived(); i++) {
      importMore();
    }
    assertThat(hasArrived()).isTrue();
    long importedBytes = (checker.history(PAD).stored(B) - importedBefore) * PASTE_BYTES;
    return (double) HISTORY_BYTES / (HISTORY_BYTES + importedBytes);
  }

  private boolean hasArrived() {
    return checker.history(archive.id()).stored(B) == archive.version();
  }

  private void importMore() {
    long message = random.nextLong(1, 1L << 50);
    imported.edit(edit -> edit.addMessage(message, 0).insert(message, 0, noise(PASTE_BYTES)));
    federation.runFor(ofMillis(100));
  }

  private String noise(int characters) {
    return new String(random.ints(characters, '!', '~').toArray(), 0, characters);
  }

  private static Impairment thin(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), MBIT_S);
  }
}
