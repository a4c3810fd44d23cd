package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.SECOND;
import static org.lattice.simulation.User.type;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;

/** What a node tells its operator of edits that are not saved yet. */
class SaveWaitTest extends CallStory {
  @Test
  void aTypistsWaitIsReportedInEachOutageAndNotBetween() {
    SimulatedNode node = federation.domain(B).leader();
    OpenConversation bob = federation.user(BOB, node.number(), new ClientListener() {}).open(PAD);
    federation.runFor(ofSeconds(5));
    for (int outage = 0; outage < 2; outage++) {
      assertThat(waits(node)).isEmpty();
      federation.linkDown(A);
      type(bob, "x");
      federation.runFor(ofSeconds(1));
      assertThat(waits(node)).containsOnlyKeys(A);
      federation.runFor(ofSeconds(3));
      assertThat(waits(node).get(A)).isGreaterThanOrEqualTo(3 * SECOND);

      federation.heal(A);
      federation.await("it is saved", () -> waits(node).isEmpty());
    }
  }

  private static Map<String, Long> waits(SimulatedNode node) {
    Map<String, Long> waits = new HashMap<>();
    requireNonNull(node.domain().services()).sessions().eachWait(waits::put);
    return waits;
  }
}
