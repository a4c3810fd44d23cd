package org.lattice.platform.simulated;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TaskCostTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private final List<Long> startMillis = new ArrayList<>();

  @Test
  void tasksWaitTheirTurnAndTheLoopIsBusyMeanwhile() {
    process.setTaskCost(ofMillis(10));
    process.execute(this::note);
    process.execute(this::note);
    process.schedule(1, this::note).cancel();
    process.schedule(ofMillis(15).toNanos(), this::note);
    process.schedule(ofMillis(100).toNanos(), this::note);

    scheduler.runFor(ofMillis(105));

    assertThat(startMillis).containsExactly(0L, 10L, 20L, 100L);
    assertThat(process.busyNanos()).isEqualTo(ofMillis(35).toNanos());
  }

  @Test
  void aPauseInTheMiddleOfABacklogDoesNotDoubleItsPace() {
    process.setTaskCost(ofMillis(10));
    for (int i = 0; i < 3; i++) {
      process.execute(this::note);
    }
    scheduler.runFor(ofMillis(2));
    process.pause();
    scheduler.runFor(ofMillis(2));
    process.resume();
    scheduler.runFor(ofMillis(100));

    assertThat(startMillis).containsExactly(0L, 10L, 20L);
  }

  private void note() {
    startMillis.add(scheduler.nanos() / 1_000_000);
  }
}
