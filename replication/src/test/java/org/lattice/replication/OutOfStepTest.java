package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.SettledMark;

/** Siblings hold the same entries, but must not all slow their disks at the same one. */
class OutOfStepTest {
  /** Of entries. Nodes that are in step still differ by a few, since they settle at random. */
  private static final int WIDE_GAP = 40;

  @Test
  void siblingsFillLogFilesAtDifferentEntries() {
    assertThat(gaps(storage -> storage.disk().list().size())).anyMatch(gap -> gap > WIDE_GAP);
  }

  @Test
  void siblingsFlushTheirStoresAtDifferentEntries() {
    assertThat(gaps(OutOfStepTest::flushedIndex)).anyMatch(gap -> gap > WIDE_GAP);
  }

  /** Each node draws its own place, so one domain's may be close by chance. */
  private static List<Integer> gaps(ToLongFunction<SimulatedStorage> figure) {
    return IntStream.range(0, 10).mapToObj(seed -> gap(seed, figure)).toList();
  }

  /** The entries between the first node's and the last node's first change in a figure. */
  private static int gap(int seed, ToLongFunction<SimulatedStorage> figure) {
    SimulatedDomain domain = new SimulatedDomain(seed, 3);
    domain.commit(1, 0);
    domain.converge();
    List<Long> before = domain.disks.stream().map(figure::applyAsLong).toList();
    Map<Integer, Integer> changedAt = new HashMap<>();
    for (int entries = 0; changedAt.size() < 3; entries++) {
      domain.commit(1, 0);
      domain.runFor(10);
      for (int node = 0; node < 3; node++) {
        if (figure.applyAsLong(domain.disks.get(node)) != before.get(node)) {
          changedAt.putIfAbsent(node, entries);
        }
      }
    }
    IntSummaryStatistics at = changedAt.values().stream().mapToInt(i -> i).summaryStatistics();
    return at.getMax() - at.getMin();
  }

  private static long flushedIndex(SimulatedStorage storage) {
    // This draw makes the copy lose all that was not flushed.
    MemoryStore copy = storage.store().copy(() -> -1L);
    copy.open();
    return SettledMark.recover(copy).index();
  }
}
