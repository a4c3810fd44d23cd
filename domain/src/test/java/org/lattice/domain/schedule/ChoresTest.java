package org.lattice.domain.schedule;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class ChoresTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private int steps;

  @Test
  void aLoopWithLongTurnsGivesACrowdOfUrgentChoresLongerSlices() {
    assertThat(stepsInTenLongTurns(100, 0.75)).isBetween(9000, 10_000);
  }

  @Test
  void choresWithHalfTheThreadKeepTheirShortSlices() {
    assertThat(stepsInTenLongTurns(100, 0.5)).isEqualTo(640);
  }

  @Test
  void aFewLongChoresKeepTheirShortSlices() {
    assertThat(stepsInTenLongTurns(12, 0.75)).isEqualTo(640);
  }

  @Test
  void shortChoresEndInTheOrderThatTheyCameAndALongOneGivesWay() {
    Chores chores = new Chores(process, 0.75);
    List<String> done = new ArrayList<>();
    chores.add(() -> ++steps < 1000 || !done.add("long"));
    var left = new AtomicInteger(5);
    chores.add(() -> left.decrementAndGet() > 0 || !done.add("five steps"));
    chores.add(() -> !done.add("one step"));
    scheduler.runFor(ofMillis(10));
    assertThat(done).containsExactly("five steps", "one step", "long");
  }

  private int stepsInTenLongTurns(int count, double share) {
    process.setTaskCost(ofMillis(20));
    Chores chores = new Chores(process, share);
    for (int i = 0; i < count; i++) {
      chores.add(() -> ++steps > 0);
    }
    scheduler.runFor(ofMillis(190));
    return steps;
  }
}
