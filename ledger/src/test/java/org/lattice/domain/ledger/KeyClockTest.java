package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.protocol.HostClock;
import org.lattice.trust.testing.TestFederation;

class KeyClockTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess node = scheduler.newProcess("node");
  private final long issued = node.wallMillis();
  private final KeyClock clock =
      new KeyClock(node, MemoryStore.opened(), new TestFederation(1, issued).keyring("a.test"));

  @Test
  void aConversationWhoseKeyTimeIsPastTheCountKeepsItsMarks() {
    node.jumpWallClock(Duration.ofDays(2).toMillis());
    clock.witness(node.wallMillis());
    long last = issued + Duration.ofDays(1).toMillis() + 1234;

    Order.Builder order = clock.stamp(Order.newBuilder(), last);

    long key = Math.max(last, order.getKeyTimeMs());
    assertThat(HostClock.isBelieved(order.getTimeMs(), key)).isTrue();
    assertThat(key).isLessThanOrEqualTo(clock.latestKeyMillis() + HostClock.KEY_STEP_MILLIS);
  }

  @Test
  void aConversationsKeyTimeDoesNotDriveItselfAhead() {
    node.jumpWallClock(Duration.ofDays(2).toMillis());
    clock.witness(node.wallMillis());
    long key = 0;
    for (int second = 0; second < 600; second++) {
      scheduler.runFor(Duration.ofSeconds(1));
      key = clock.stamp(Order.newBuilder(), key).getKeyTimeMs();
    }
    assertThat(key).isLessThanOrEqualTo(issued + Duration.ofMinutes(12).toMillis());
  }
}
