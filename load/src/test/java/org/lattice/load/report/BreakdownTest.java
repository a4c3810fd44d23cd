package org.lattice.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lattice.load.report.Breakdown.Part;
import org.lattice.load.report.Breakdown.Spread;
import org.lattice.load.report.Journey.Leg;

final class BreakdownTest {
  private static final Site NODE = new Site("d0-node1", "a", true);
  private static final Site WORKER = new Site("worker-0", "b", false);

  private final List<Journey> journeys = new ArrayList<>();

  @Test
  void weighsEachSampleByTheViewersThatItStandsFor() {
    add(0, 990, 10, 1);
    add(0, 5, 100, 2);
    add(0, 5, 300, 4);

    Breakdown waits = breakdown(Map.of());

    assertThat(waits.typical())
        .containsExactly(
            new Part(Wait.WRITE, 10, "d0-node1 on a", 1),
            new Part(Wait.TO_CLIENT, 1, "worker-0 on b", 1));
    assertThat(waits.slowest())
        .containsExactly(
            new Part(Wait.WRITE, 200, "d0-node1 on a", 1),
            new Part(Wait.TO_CLIENT, 3, "worker-0 on b", 1));
    assertThat(waits.limit()).isEqualTo(new Spread(3, 44, 44));
  }

  @Test
  void leavesOutOnlyThoseThatWereInTheRigWhileItLagged() {
    add(5000, 1, 10, 400);
    add(4000, 1, 3000, 1);

    Breakdown waits = breakdown(Map.of("worker-0", 5L));

    assertThat(waits.clean()).isEqualTo(new Spread(1, 3001, 3001));
    assertThat(waits.inRealNodes()).isEqualTo(new Spread(2, 10, 3000));
  }

  @Test
  void keepsOneThatMostlyWaitedForARealNodeThoughTheRigLaggedToo() {
    add(4000, 1, 1500, 20);

    assertThat(breakdown(Map.of("worker-0", 5L)).clean()).isEqualTo(new Spread(1, 1520, 1520));
  }

  private Breakdown breakdown(Map<String, Long> lagged) {
    var lag = new RigLag(ImmutableSetMultimap.copyOf(lagged.entrySet()));
    return Breakdown.of(journeys, new Breakdown.Run(lag, 2000, true));
  }

  private void add(long startMs, double weight, long nodeMs, long workerMs) {
    long start = 1000 * startMs;
    long written = start + 1000 * nodeMs;
    List<Leg> legs =
        List.of(
            new Leg(Wait.WRITE, NODE, start, written),
            new Leg(Wait.TO_CLIENT, WORKER, written, written + 1000 * workerMs));
    journeys.add(new Journey(Journey.End.DELIVERED, 0, 0, weight, start, 40_000, 2, legs));
  }
}
