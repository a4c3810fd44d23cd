package org.lattice.simulation.field;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Limits;
import org.lattice.document.Refusal;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** Field case 10. Bob pastes on a follower, so the text crosses the relay twice. */
class LargePasteTest extends Story {
  private final OpenConversation alice = startPad(BOB, CAROL);
  private final Told told = new Told();
  private final Wire wire = new Wire(BOB);
  private final User user = federation.user(BOB, 0, wire);
  private final OpenConversation bob = user.open(PAD, told);

  @AfterEach
  void theConnectionNeverBroke() {
    assertThat(wire.disconnections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Limits.DELTA_BYTES - 1024, 8 * Limits.DELTA_BYTES})
  void aPasteReachesEveryServer(int characters) {
    String paste = noise(characters);
    type(bob, paste);

    awaitSaved(bob);
    converge();
    assertThat(text(alice)).isEqualTo(">" + paste);
    assertThat(bob.version() == 2)
        .as("it took one delta")
        .isEqualTo(characters < Limits.DELTA_BYTES);
  }

  @Test
  void whatAMessageCannotHoldIsRefusedOnceAndKept() {
    String paste = noise(Limits.MESSAGE_ITEMS + 1_000_000);
    type(bob, paste);

    federation.await("bob can edit again", () -> !told.refusals.isEmpty() && bob.isEditable());
    federation.runFor(ofSeconds(10));
    assertThat(told.refusals).containsExactly(Refusal.TOO_LARGE);
    assertThat(text(bob) + told.refusedText).isEqualTo(">" + paste);
    bob.edit(edit -> edit.addMessage(2, 0).insert(2, 0, "still here"));
    awaitSaved(bob);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineEditsThatTogetherPassTheLimitAllSave(boolean separateDeltas) {
    user.client().disconnect();
    String line = noise(100);
    int lines = 3 * Limits.DELTA_BYTES / line.length();
    for (int i = 0; i < lines; i++) {
      bob.edit(edit -> edit.insert(FIRST_MESSAGE, 1, line));
      if (separateDeltas) {
        bob.endDelta();
      }
    }
    user.client().connect();

    awaitSaved(bob);
    converge();
    assertThat(text(alice)).isEqualTo(">" + line.repeat(lines));
  }

  /** Text that does not compress away. */
  private String noise(int characters) {
    RandomGenerator random = federation.scheduler().random();
    StringBuilder text = new StringBuilder();
    random.ints(characters, '!', '~').forEach(text::appendCodePoint);
    return text.toString();
  }
}
