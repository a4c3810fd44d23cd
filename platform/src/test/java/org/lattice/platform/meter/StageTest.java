package org.lattice.platform.meter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StageTest {
  private long nanos;
  private final Stage stage = new Meters(() -> nanos).stage("wait");

  @Test
  void timesASampleOfItemsFromTheirFirstBeginning() {
    LongStream.range(-32, 32).forEach(stage::begin);
    nanos += 3_000_000;
    LongStream.range(-32, 32).forEach(stage::begin);
    nanos += 1_000_000;
    LongStream.range(-64, 64).forEach(stage::end);
    LongStream.range(-64, 64).forEach(stage::end);

    assertThat(stage.samplesIn(Stage.BOUNDS_MICROS.indexOf(5_000))).isEqualTo(4);
    assertThat(stage.sumNanos()).isEqualTo(4 * 4_000_000);
  }

  @Test
  void aWaitPastEveryBoundIsStillCounted() {
    stage.record(Long.MAX_VALUE);

    assertThat(stage.samplesIn(Stage.BOUNDS_MICROS.length())).isOne();
  }
}
