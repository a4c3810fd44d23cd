package org.lattice.domain.ledger;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.platform.Load;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class PackPaceTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private final PackPace pace = new PackPace(loop, new Load(loop));

  @Test
  void packingGivesWayToAPeakButNotForEver() {
    assertThat(pace.mayWork()).isTrue();
    assertThat(pace.restAfter(1)).isOne();

    loop.saturate();
    scheduler.runFor(ofMinutes(1));
    assertThat(pace.mayWork()).isFalse();

    scheduler.runFor(ofHours(2));
    assertThat(pace.mayWork()).isTrue();
    assertThat(pace.restAfter(1)).isEqualTo(7);

    pace.caughtUp();
    assertThat(pace.mayWork()).isFalse();
  }
}
