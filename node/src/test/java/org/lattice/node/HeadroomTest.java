package org.lattice.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class HeadroomTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private final List<Long> restMillis = new ArrayList<>();
  private long usedBytes;

  @BeforeEach
  void start() {
    var heap = new Headroom.Heap(() -> usedBytes, 1000, 1400);
    new Headroom(loop, heap, nanos -> restMillis.add(Math.round(nanos / 1e6))).watch();
  }

  @ParameterizedTest
  @CsvSource({"1100, 4", "1200, 8", "1400, 16"})
  void restsLongerTheFullerTheHeapIs(long used, long millis) {
    usedBytes = used;
    scheduler.runFor(ofMillis(200));
    assertThat(restMillis).containsOnly(millis);
  }

  @Test
  void restsNoMoreOnceTheCollectorHasCaughtUp() {
    usedBytes = 1200;
    scheduler.runFor(ofMillis(200));
    usedBytes = 1000;
    restMillis.clear();
    scheduler.runFor(ofSeconds(10));
    assertThat(restMillis).isEmpty();
  }

  @Test
  void neverRestsLongEnoughToBeTakenForDead() {
    usedBytes = 1400;
    scheduler.runFor(ofMillis(102));
    loop.pause();
    scheduler.runFor(ofSeconds(1));
    loop.resume();
    scheduler.runFor(ofMillis(1));
    assertThat(restMillis).containsExactly(50L);
  }
}
