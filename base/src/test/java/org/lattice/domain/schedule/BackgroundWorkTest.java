package org.lattice.domain.schedule;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class BackgroundWorkTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private int steps;

  @Test
  void aLoopWithLongTurnsGivesACrowdOfUrgentChoresLongerSlices() {
    // Each of nine slices makes up for its wait of 20 ms twice over, at 80 steps a millisecond.
    assertThat(stepsInTenLongTurns(100, 0.75)).isBetween(28_000, 29_000);
  }

  @Test
  void noWaitEarnsMoreThanTheLongestSlice() {
    // A first short slice, and nine of 51.2 ms.
    assertThat(stepsInTenTurns(200, 100, 0.75)).isEqualTo(64 + 9 * 4096);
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
    BackgroundWork background = new BackgroundWork(process, 0.75);
    List<String> done = new ArrayList<>();
    background.add(() -> ++steps < 1000 || !done.add("long"));
    var left = new AtomicInteger(5);
    background.add(() -> left.decrementAndGet() > 0 || !done.add("five steps"));
    background.add(() -> !done.add("one step"));
    scheduler.runFor(ofMillis(10));
    assertThat(done).containsExactly("five steps", "one step", "long");
  }

  private int stepsInTenLongTurns(int count, double share) {
    return stepsInTenTurns(20, count, share);
  }

  private int stepsInTenTurns(int turnMillis, int count, double share) {
    process.setTaskCost(ofMillis(turnMillis));
    BackgroundWork background = new BackgroundWork(process, share);
    for (int i = 0; i < count; i++) {
      background.add(() -> ++steps > 0);
    }
    scheduler.runFor(ofMillis(turnMillis * 19L / 2));
    return steps;
  }
}
