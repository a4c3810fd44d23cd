package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.simulation.Federation;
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

    requireNonNull(federation.domain(B).leader().domain().services()).leadership().want(PAD);
    federation.runFor(ofMillis(100));
    deposed.process().resume();
    assertThat(deposed.isLeading()).as("it still thinks that it leads").isTrue();
    federation.runFor(ofSeconds(1));
    host.network().heal();
    successor.restart();

    assertThat(told.statuses).extracting(Status::getState).doesNotContain(Status.State.STOPPED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void itsAnswerMakesNoFollowerForgetAVersion(long seed) {
    Federation seeded = Federation.of(seed, A, B);
    OpenConversation alice = seeded.user(ALICE).create("pad", ">", List.of(BOB));
    OpenConversation bob = seeded.user(BOB).open(PAD);
    seeded.runFor(ofSeconds(3));
    SimulatedDomain host = seeded.domain(A);
    SimulatedNode deposed = host.leader();
    host.network().isolate(deposed.number());
    deposed.process().pause();

    // A listing names a large paste and moves the follower's position, but the content is lost.
    seeded.relay().intercept(_ -> false);
    type(alice, new String(new Random(1).ints(200_000, '!', '~').toArray(), 0, 200_000));
    seeded.await("it is saved", () -> alice.version() == 2);
    SimulatedNode successor = host.leader();
    seeded.relay().intercept(parcel -> parcel.frame().length < 100_000);
    seeded.relay().reconnect(A);
    var follower = seeded.domain(B).leader().domain().inspector();
    seeded.await(
        "announced", () -> follower.status().peers().stream().anyMatch(peer -> peer.missing() > 0));
    seeded.runFor(ofMillis(100));
    successor.kill();
    seeded.relay().intercept(_ -> true);
    seeded.runFor(ofMillis(100));
    deposed.process().resume();
    seeded.runFor(ofSeconds(1));

    host.network().heal();
    successor.restart();
    seeded.runFor(Duration.ofMinutes(5));
    assertThat(bob.version()).isEqualTo(alice.version()).isEqualTo(2);
  }
}
