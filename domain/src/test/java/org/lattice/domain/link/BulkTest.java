package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.domain.schedule.Chores;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;

class BulkTest {
  private static final long ROUND_NANOS = 5 * MILLI;

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("node");
  private final Bulk bulk = new Bulk(loop, new Chores(loop, 0.5));
  private long backlogBytes;
  private long answerBytes;

  @Test
  void writersBacklogsAndUrgentAnswersShareThePace() {
    admitBacklogs();
    var queue = new Bulk.Queue(new Pacer(1 << 20, 0.5, loop.nanos()), true);
    bulk.add(
        queue,
        bytes -> {
          bulk.shared().sent(bytes, loop.nanos());
          answerBytes += bytes;
          return true;
        });

    var _ = scheduler.runUntil(() -> false, Duration.ofSeconds(5));

    double pace = 5 * bulk.shared().bytesPerSecond();
    assertThat(answerBytes / pace).isBetween(0.4, 0.6);
    assertThat(backlogBytes / pace).isBetween(0.4, 0.6);
  }

  /** As a host does in each round, while writers have more than it can take. */
  private void admitBacklogs() {
    while (bulk.hasRoom(ROUND_NANOS)) {
      bulk.spend(20_000);
      backlogBytes += 20_000;
    }
    loop.schedule(ROUND_NANOS, this::admitBacklogs);
  }
}
