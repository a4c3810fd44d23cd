package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.Story;

/** A leader that was replaced and does not know it has fewer versions than its followers. */
class DeposedHostTest extends Story {
  @Test
  void itsAnswerDoesNotPassForLostHistory() {
    OpenConversation alice = startPad(BOB);
    Told told = new Told();
    OpenConversation bob = federation.user(BOB).open(PAD, told);
    SimulatedDomain host = federation.domain(A);
    SimulatedNode deposed = host.leader();
    host.network().isolate(deposed.number());
    deposed.process().pause();
    type(alice, "new");
    awaitText(bob, ">new");
    // With its successor gone, the relay delivers to the deposed leader again.
    SimulatedNode successor = host.leader();
    successor.kill();

    requireNonNull(federation.domain(B).leader().domain().live()).leadership().want(PAD);
    federation.runFor(ofMillis(100));
    deposed.process().resume();
    assertThat(deposed.isLeading()).as("it still thinks that it leads").isTrue();
    federation.runFor(ofSeconds(1));
    host.network().heal();
    successor.restart();

    assertThat(told.statuses).extracting(Status::getState).doesNotContain(Status.State.STOPPED);
  }
}
