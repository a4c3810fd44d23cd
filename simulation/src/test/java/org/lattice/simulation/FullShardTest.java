package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** One of two hosted shards is past its capacity. */
class FullShardTest extends ShardStory {
  @Test
  void onlyAPeerThatTypesInItIsAskedToGather() {
    OpenConversation bobs = federation.user(BOB).open(start(idIn(LEFT, 0), BOB).id());
    OpenConversation carols = federation.user(CAROL).open(start(idIn(RIGHT, 0), CAROL).id());
    List<OpenConversation> pads =
        IntStream.rangeClosed(1, 300).mapToObj(n -> start(idIn(RIGHT, n))).toList();
    converge();
    for (SimulatedNode node : sharded.nodes()) {
      node.process().saturate();
      node.storage().setSyncTime(ofMillis(40));
    }

    int askedOfBob = 0;
    int askedOfCarol = 0;
    for (int step = 0; step < 100; step++) {
      if (step == 50) {
        pads.forEach(pad -> IntStream.range(0, 16).forEach(_ -> type(pad, "x".repeat(3000))));
      }
      type(bobs, "b");
      type(carols, "c");
      federation.runFor(ofMillis(50));
      askedOfBob = Math.max(askedOfBob, askedOf(B));
      askedOfCarol = Math.max(askedOfCarol, askedOf(C));
    }

    assertThat(askedOfCarol).isGreaterThan(100);
    assertThat(askedOfBob).isZero();
    converge();
  }

  private int askedOf(String peer) {
    return services(federation.domain(peer).leader(), 0).leadership().gatherMillis(A);
  }
}
