package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;

/** A host aims at the checks that one node of a follower spares another. */
class SparedChecksTest extends HostileStory {
  private final ScriptedHistory pad = evesPad("pad");

  @ParameterizedTest
  @EnumSource
  void aForgeryInTheNameOfTheFollowersOwnUserIsCaught(Forgery forgery) {
    evil.publish(B, pad.type(BOB, "oh "), 0);
    OpenConversation open = user(BOB, B, false).open(pad.id());
    awaitText(open, "oh hi>");

    forgery.commit(pad, BOB, trust);
    evil.publish(B, pad, 3);

    awaitStop(B, pad.id());
    assertThat(text(open)).isEqualTo("oh hi>");
  }

  /** The first node writes the good versions after 9.5 s, and the others after 10 s at most. */
  @ParameterizedTest
  @ValueSource(ints = {9300, 9480, 9500, 9520, 9550, 9700, 10_100})
  void aForgeryTakesNoGoodVersionWithItWheneverItComes(int afterMillis) {
    evil.publish(B, pad, 0);
    pause(15);
    evil.publish(B, pad.type(CAROL, "a"), 2);
    evil.publish(B, pad.type(CAROL, "b"), 3);
    federation.runFor(Duration.ofMillis(afterMillis));
    Forgery.ALTERED_TEXT.commit(pad, CAROL, trust);
    evil.publish(B, pad, 4);
    evil.setAnswering(false);
    pause(30);

    awaitStop(B, pad.id());
    for (int node = 0; node < 3; node++) {
      awaitText(user(BOB, node).open(pad.id()), "bahi>");
    }
  }
}
