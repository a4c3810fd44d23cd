package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;

/** Bob writes on one device and leaves on another, while the host is down. */
class DepartureOrderTest extends Story {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDepartureFollowsAllThatItsAuthorsServerHeld(boolean restarts) {
    OpenConversation alice = startPad(BOB);
    awaitSaved(alice);
    OpenConversation writing = federation.user(BOB).open(PAD);
    OpenConversation leaving = onLeader(BOB, new Wire(BOB)).open(PAD);
    federation.domain(A).nodes().forEach(SimulatedNode::losePower);
    for (int i = 0; i < 100; i++) {
      type(writing, "x");
      writing.endDelta();
    }
    federation.await("the text is held", () -> writing.saveState() == SaveState.HELD);
    leaving.edit(editor -> editor.removeParticipant(BOB));
    federation.await("the departure is held", () -> leaving.saveState() == SaveState.HELD);
    if (restarts) {
      powerCycle(B, Duration.ofSeconds(1));
    }

    federation.domain(A).nodes().forEach(SimulatedNode::restart);
    federation.await("Bob has left", () -> alice.document().role(BOB) == null);

    assertThat(text(alice)).isEqualTo(">" + "x".repeat(100));
  }
}
