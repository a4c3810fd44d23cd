package org.lattice.domain.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

final class BatcherTest {
  private final Scheduler scheduler = new Scheduler(1);
  private int flushes;
  private final Batcher batcher =
      new Batcher(scheduler.newProcess("node"), 10 * MILLI, 2, () -> flushes++);

  @Test
  void unusedGapsLetABunchThroughButDoNotRaiseTheRate() {
    scheduler.runFor(Duration.ofSeconds(1));
    requestEachMillisecond(5);
    assertThat(flushes).isEqualTo(3);

    requestEachMillisecond(1000);
    assertThat(flushes).isBetween(102, 104);
  }

  private void requestEachMillisecond(int times) {
    for (int i = 0; i < times; i++) {
      batcher.request();
      scheduler.runFor(Duration.ofMillis(1));
    }
  }
}
