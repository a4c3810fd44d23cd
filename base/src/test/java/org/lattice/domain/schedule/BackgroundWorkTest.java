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
  void shortChoresEndInTheOrderThatTheyCameAndALongOneGivesWay() {
    BackgroundWork background = BackgroundWork.awaited(process);
    List<String> done = new ArrayList<>();
    background.add(() -> ++steps < 1000 || !done.add("long"));
    var left = new AtomicInteger(5);
    background.add(() -> left.decrementAndGet() > 0 || !done.add("five steps"));
    background.add(() -> !done.add("one step"));
    scheduler.runFor(ofMillis(10));
    assertThat(done).containsExactly("five steps", "one step", "long");
  }

  @Test
  void aCrowdOfChoresHoldsUpAnotherOwnerForOneSlice() {
    BackgroundWork crowd = BackgroundWork.awaited(process);
    for (int i = 0; i < 1000; i++) {
      crowd.add(() -> ++steps < 0);
    }
    var stepsBefore = new AtomicInteger();
    BackgroundWork.awaited(process).add(() -> stepsBefore.addAndGet(steps) < 0);

    scheduler.runFor(ofMillis(10));

    assertThat(stepsBefore).hasValue(64);
    assertThat(steps).isEqualTo(1000);
  }

  @Test
  void choresEndWithTheirScope() {
    ScopedLoop scope = new ScopedLoop(process);
    new BackgroundWork(scope).add(() -> ++steps > 0);
    scheduler.runFor(ofMillis(1));
    int before = steps;

    scope.close();
    scheduler.runFor(ofMillis(10));

    assertThat(steps).isPositive().isEqualTo(before);
  }
}
