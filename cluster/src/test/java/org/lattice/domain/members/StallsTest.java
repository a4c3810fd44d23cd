package org.lattice.domain.members;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class StallsTest {
  @Test
  void aFullLoopWithAThirdOfACoreIsOnlyBusy() {
    assertThat(shareOfAFullLoop(90, 180)).isZero();
  }

  @Test
  void aFullLoopWithATenthOfACoreIsStalled() {
    assertThat(shareOfAFullLoop(10, 90)).isGreaterThan(0.5);
  }

  /** Its timers wait while it works, and then while it is kept from running. */
  private static double shareOfAFullLoop(int worksMillis, int waitsMillis) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = scheduler.newProcess("node");
    Stalls stalls = new Stalls(process, () -> {});
    stalls.keepMeasuring();
    for (int turn = 0; turn < 100; turn++) {
      process.setTaskCost(ofMillis(worksMillis));
      process.execute(() -> process.setTaskCost(Duration.ZERO));
      scheduler.runFor(ofMillis(1));
      process.pause();
      scheduler.runFor(ofMillis(worksMillis + waitsMillis - 2));
      process.resume();
      scheduler.runFor(ofMillis(1));
    }
    return stalls.share();
  }
}
