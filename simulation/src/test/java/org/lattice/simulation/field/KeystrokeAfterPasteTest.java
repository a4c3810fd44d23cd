package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.lattice.simulation.User.type;

import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.simulation.Story;

/** A keystroke leaves for its host before it is in the outbox, and a paste only afterwards. */
class KeystrokeAfterPasteTest extends Story {
  @Test
  void aPasteThatAKeystrokeOvertakesDoesNotWaitForARetry() {
    OpenConversation alice = startPad(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.runFor(ofSeconds(5));

    String paste = "p".repeat(6000);
    type(bob, paste);
    federation.runFor(ofMillis(1));
    type(bob, "x");

    awaitText(alice, ">" + paste + "x", ofMillis(500));
  }
}
