package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;

class OpenAfterOutageTest extends Story {
  /** By then the typist's keystrokes earn a call only every two seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400})
  void anOpenCallsTheHostAtOnce(int laterMillis) {
    OpenConversation atAlice = startPad(BOB);
    String draft = federation.user(ALICE).create("draft", ">", List.of(BOB)).id();
    OpenConversation typed = federation.user(BOB).open(draft);
    awaitText(typed, ">");
    federation.linkDown(B);
    type(atAlice, "x");
    for (int key = 0; key < 50; key++) {
      type(typed, "y");
      federation.runFor(ofSeconds(20));
    }
    type(typed, "y");
    federation.runFor(ofMillis(200 + laterMillis));

    federation.heal(B);

    assertThat(timed(() -> awaitText(federation.user(BOB).open(PAD), ">x")))
        .isLessThan(ofMillis(500));
  }
}
