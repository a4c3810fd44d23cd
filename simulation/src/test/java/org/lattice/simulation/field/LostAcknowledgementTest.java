package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.lattice.simulation.User.type;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** Field case 7, with the connection cut at every moment between a keystroke and its answer. */
class LostAcknowledgementTest extends Story {
  private static final int LONGEST_ANSWER_MILLIS = 120;

  private final OpenConversation alice = startPad(BOB);

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void typingWhileDisconnectedIsKept(String address) {
    User user = federation.user(address);
    OpenConversation open = user.open(PAD);
    StringBuilder expected = new StringBuilder(">");
    for (int millis = 0; millis < LONGEST_ANSWER_MILLIS; millis++) {
      type(open, "abc");
      federation.runFor(ofMillis(millis));
      user.client().disconnect();
      type(open, "def");
      federation.runFor(ofMillis(200));
      user.client().connect();

      awaitSaved(open);
      awaitText(alice, expected.append("abcdef").toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void twoTabsResendTheSameDeltasAfterTheHostLostPower(String address) {
    User user = federation.user(address);
    OpenConversation open = user.open(PAD);
    type(open, "abc");
    type(open, "def");
    Unsaved unsaved = user.client().unsaved().getFirst();
    federation.await("the host has them", () -> checker.history(PAD).head() == 3);
    user.process().kill();
    powerCycle(A, ofSeconds(1));

    Told told = new Told();
    federation.user(address).client().resend(unsaved, told);
    federation.user(address).client().resend(unsaved, told);

    federation.await("both tabs have both answers", () -> told.saved == 4);
    awaitText(alice, ">abcdef");
  }
}
