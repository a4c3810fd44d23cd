package org.lattice.domain.inbox;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.junit.jupiter.api.Test;
import org.lattice.platform.Load;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class IndexPaceTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private long busyNanos;
  private final IndexPace pace = new IndexPace(loop, new Load(loop, () -> busyNanos));

  @Test
  void aBacklogWaitsForTheTypingToEnd() {
    workForASecond(0.2);
    assertThat(pace.restNanos()).isEqualTo(100 * SECOND);

    pass(5, 0.2);
    assertThat(pace.restNanos()).isEqualTo(95 * SECOND);

    pass(5, 0);
    assertThat(pace.restNanos()).isZero();
  }

  @Test
  void aSearchThatMeetsTheBacklogHurriesItForAWhile() {
    workForASecond(0.2);
    pace.lacked(20);
    assertThat(pace.restNanos()).isPositive();

    pace.lacked(500);
    assertThat(pace.restNanos()).isZero();
    workForASecond(0.8);
    assertThat(pace.restNanos()).isEqualTo(3 * SECOND);

    pass(30, 0.2);
    assertThat(pace.restNanos()).isEqualTo(70 * SECOND);
  }

  private void workForASecond(double loopShare) {
    long start = loop.nanos();
    pass(1, loopShare);
    pace.workedSince(start);
  }

  private void pass(int seconds, double loopShare) {
    scheduler.runFor(ofSeconds(seconds));
    busyNanos += (long) (loopShare * seconds * SECOND);
  }
}
