package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

final class ArrivalsTest {
  private static final byte[] FRAME = new byte[4096];

  private final Scheduler scheduler = new Scheduler(1);
  private int handled;
  private final Arrivals arrivals = new Arrivals(scheduler.newProcess("node"), (_, _) -> handled++);

  @Test
  void aBacklogOfSecondsIsKept() {
    arriveAtOnce(15_000);
    assertThat(handled).isEqualTo(15_000);
  }

  @Test
  void anEndlessOneIsCutShort() {
    arriveAtOnce(100_000);
    assertThat(handled).isLessThan(25_000);
  }

  private void arriveAtOnce(int frames) {
    for (int i = 0; i < frames; i++) {
      arrivals.add("a.test", FRAME);
    }
    scheduler.runFor(Duration.ofSeconds(1));
  }
}
