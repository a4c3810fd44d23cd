package org.lattice.simulation.field;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.Story;

/** Field case 2: a long outage is quiet, and no outage is followed by a long wait. */
class BackoffTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final OpenConversation bob = federation.user(BOB).open(PAD);

  @Test
  void threeHoursAreQuietAndOneMessageResumesBothDirections() {
    federation.linkDown(B);
    type(alice, "a");
    federation.runFor(Duration.ofMinutes(10));
    TreeSet<Long> attempts = new TreeSet<>();
    federation
        .relay()
        .intercept(
            parcel -> {
              if (parcel.from().equals(A)) {
                attempts.add(federation.scheduler().nanos());
              }
              return true;
            });
    federation.runFor(ofHours(3));

    List<Duration> gaps =
        attempts.headSet(attempts.last()).stream()
            .map(at -> Duration.ofNanos(requireNonNull(attempts.higher(at)) - at))
            .toList();
    assertThat(gaps)
        .hasSizeGreaterThan(300)
        .allSatisfy(gap -> assertThat(gap).isBetween(ofSeconds(10), ofSeconds(30)));

    int before = attempts.size();
    federation.await("the host has just tried", () -> attempts.size() > before);
    federation.runFor(ofSeconds(1));
    federation.heal(B);
    type(bob, "b");
    awaitText(alice, ">ba", ofSeconds(2));
    awaitText(bob, ">ba", ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aShortRestartCostsSeconds(String restarted) {
    federation.domain(restarted).nodes().forEach(SimulatedNode::kill);
    type(alice, "x");
    type(bob, "x");
    federation.runFor(ofSeconds(5));
    federation.domain(restarted).nodes().forEach(SimulatedNode::restart);

    awaitText(alice, ">xx", ofSeconds(5));
    awaitText(bob, ">xx", ofSeconds(1));
  }

  @Test
  void aWriterIsToldWhileTheHostIsAway() {
    federation.linkDown(A);
    type(bob, "wait");
    federation.runFor(ofSeconds(10));
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);
    assertThat(bob.status().getState()).isEqualTo(ClientProto.Status.State.HOST_UNREACHABLE);

    federation.heal(A);
    awaitText(alice, ">wait", ofSeconds(2));
    federation.await("bob is live", () -> bob.status().getState() == ClientProto.Status.State.LIVE);
  }
}
