package org.lattice.domain.inner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.simulated.Scheduler;

class ArrivalsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final ScopedLoop term = new ScopedLoop(scheduler.newProcess("node"));
  private final List<Integer> taken = new ArrayList<>();

  @Test
  void aFloodOfMessagesTakesFewTasks() {
    flood((_, address) -> taken.add(address));

    assertThat(taken).hasSize(1000).isSorted();
    assertThat(scheduler.eventsRun()).isLessThan(32);
  }

  @Test
  void nothingIsTakenOnceTheTermHasEnded() {
    flood(
        (_, address) -> {
          taken.add(address);
          term.close();
        });

    assertThat(taken).containsExactly(0);
  }

  private void flood(ObjIntConsumer<Inner> leader) {
    Arrivals arrivals = new Arrivals(term);
    arrivals.forHome = leader;
    for (int address = 0; address < 1000; address++) {
      arrivals.receive(address, new byte[0]);
    }
    scheduler.runFor(Duration.ofSeconds(1));
  }
}
