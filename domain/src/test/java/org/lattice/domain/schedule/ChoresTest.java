package org.lattice.domain.schedule;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class ChoresTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private int steps;

  @Test
  void aLoopWithLongTurnsGivesUrgentChoresLongerSlices() {
    assertThat(stepsInTenLongTurns(0.75)).isBetween(4000, 5200);
  }

  @Test
  void choresWithASmallShareKeepTheirShortSlices() {
    assertThat(stepsInTenLongTurns(0.05)).isEqualTo(640);
  }

  private int stepsInTenLongTurns(double share) {
    process.setTaskCost(ofMillis(20));
    new Chores(process, share).add(() -> ++steps > 0);
    scheduler.runFor(ofMillis(190));
    return steps;
  }
}
