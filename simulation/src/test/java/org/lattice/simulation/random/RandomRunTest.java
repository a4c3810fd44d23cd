package org.lattice.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomRunTest {
  /** Never swap a failing seed for another: fix the system. */
  static LongStream seeds() {
    long signerOverAThinLink = 41_007_585;
    return LongStream.concat(LongStream.rangeClosed(1, 32), LongStream.of(signerOverAThinLink));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseIsKept(long seed) {
    RandomRun.Outcome outcome = RandomRun.of(seed);

    if (outcome.failure() != null) {
      throw new AssertionError("see ./lattice simulate --trace " + seed, outcome.failure());
    }
    assertThat(outcome.tally().get("deltas saved")).isPositive();
  }

  @Test
  void aSeedReplaysExactlyWhetherOrNotItIsTraced() {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();
    long fingerprint = RandomRun.of(7, first::add).fingerprint();
    var _ = RandomRun.of(7, second::add);

    assertThat(first).anyMatch(line -> line.contains("FAULT")).isEqualTo(second);
    assertThat(RandomRun.of(7).fingerprint()).isEqualTo(fingerprint);
    assertThat(RandomRun.of(8).fingerprint()).isNotEqualTo(fingerprint);
  }
}
