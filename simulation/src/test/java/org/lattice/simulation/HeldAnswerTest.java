package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.Status;

/** An answer that the relay held through an outage says nothing of what was written during it. */
class HeldAnswerTest extends CallStory {
  @Test
  void itDoesNotMakeACopyLiveAfterTheHostChangedItsLeader() {
    setRelay(150, Double.POSITIVE_INFINITY);
    SimulatedNode leader = federation.domain(B).leader();
    OpenConversation bob = federation.user(BOB, leader.number(), new ClientListener() {}).open(PAD);
    Services services = requireNonNull(leader.domain().services());
    for (int round = 0; round < 16; round++) {
      federation.runFor(ofSeconds(5));
      leader.process().execute(() -> services.leadership().want(PAD));
      federation.runFor(ofMillis(70 + 60 * (round % 4)));
      federation.relay().change(faults -> faults.linkDown(List.of(A), true));
      federation.runFor(ofMillis(round % 8 < 4 ? 300 : 10));
      federation.domain(A).leader().replica().stepDown();
      federation.runFor(ofSeconds(1));
      typeUpTo(alice.version() + 1);
      federation.runFor(ofMillis(6000 + 130 * round));
      assertThat(bob.status().getState()).isEqualTo(Status.State.HOST_UNREACHABLE);

      federation.heal(A);

      federation.await("it is live", () -> bob.status().getState() == Status.State.LIVE);
      assertThat(bob.version()).isEqualTo(alice.version());
    }
  }
}
