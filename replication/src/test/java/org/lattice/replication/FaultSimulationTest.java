package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lattice.replication.FaultRun.Outcome;

/** Run more with {@code -Dseeds=N}, and replay one with {@code -DfirstSeed=S -Dseeds=1}. */
class FaultSimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEEDS = Long.getLong("seeds", 300);

  @Test
  void threeNodesKeepOneHistoryAndRecover() {
    assertThat(run(3, SEEDS, false).entries()).isGreaterThan(SEEDS);
  }

  @Test
  void theyAlsoOutlastPassingErrorsAndAnOperatorsSlips() {
    assertThat(run(3, SEEDS, true).entries()).isGreaterThan(SEEDS);
  }

  @Test
  void oneNodeKeepsItsHistoryAndRecovers() {
    assertThat(run(1, Math.ceilDiv(SEEDS, 4), false).entries()).isGreaterThan(SEEDS);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(new FaultRun(1, 3, false).run()).isEqualTo(new FaultRun(1, 3, false).run());
  }

  private static Outcome run(int nodeCount, long seeds, boolean withMishaps) {
    Outcome total =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
            .parallel()
            .mapToObj(seed -> runSeed(seed, nodeCount, withMishaps))
            .reduce(new Outcome(0, 0, 0, 0), Outcome::plus);
    System.out.println(seeds + " seeds of " + nodeCount + " nodes: " + total);
    return total;
  }

  private static Outcome runSeed(long seed, int nodeCount, boolean withMishaps) {
    try {
      return new FaultRun(seed, nodeCount, withMishaps).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e, e);
    }
  }
}
