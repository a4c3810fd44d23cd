package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.trust.testing.TestFederation;

class LongWrongClocksTest {
  private static final long AHEAD = Duration.ofDays(1).toMillis();

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess node = scheduler.newProcess("node");
  private final KeyClock clock =
      new KeyClock(
          node, MemoryStore.opened(), new TestFederation(1, node.wallMillis()).keyring("a.test"));

  @Test
  void twoClocksThatAreAheadAlikeForTwoDaysAreNotBelieved() {
    assertThat(keyTimeAheadAfter(2)).isLessThan(Duration.ofMinutes(2));
  }

  @Test
  void norAreTheyAfterFour() {
    assertThat(keyTimeAheadAfter(4)).isLessThan(Duration.ofMinutes(2));
  }

  private Duration keyTimeAheadAfter(int days) {
    node.jumpWallClock(AHEAD);
    for (int hour = 0; hour < 24 * days; hour++) {
      scheduler.runFor(Duration.ofHours(1));
      clock.witness(node.wallMillis());
    }
    long keyTime = clock.stamp(Order.newBuilder(), 0).getKeyTimeMs();
    return Duration.ofMillis(keyTime - (node.wallMillis() - AHEAD));
  }
}
