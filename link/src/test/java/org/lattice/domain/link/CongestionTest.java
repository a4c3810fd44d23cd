package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionTest {
  private static final long GAP_NANOS = 10 * MILLI;

  private final Congestion congestion = new Congestion(0);
  private long now;

  @Test
  void jitterAndStallsAreNotCongestion() {
    assertThat(secondsCongested(60, frame -> frame * 37 % 200)).isZero();
    assertThat(secondsCongested(60, frame -> frame % 100 < 90 ? 900 : 0)).isZero();
  }

  @Test
  void driftingClocksAreNot() {
    assertThat(secondsCongested(1000, frame -> frame / 200)).isZero();
  }

  @Test
  void aQueueThatGrowsSlowlyAndThenStandsIs() {
    var _ = secondsCongested(20, frame -> frame / 10);

    assertThat(secondsCongested(60, _ -> 200)).isEqualTo(60);
  }

  @Test
  void itIsRememberedForLongerEachTimeThatItReturns() {
    var _ = secondsCongested(1, _ -> 0);
    for (int expected : new int[] {5, 10, 20}) {
      var _ = secondsCongested(2, _ -> 100);
      assertThat(secondsCongested(30, _ -> 0)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {45, 60, 300})
  void aLongerPathIsSoonTakenAsItIs(int millis) {
    var _ = secondsCongested(1, _ -> 0);

    assertThat(secondsCongested(600, frame -> millis + frame * 7 % 10)).isLessThan(10);
  }

  private long secondsCongested(int seconds, IntUnaryOperator delayMillisOfFrame) {
    long nanos = 0;
    for (int frame = 0; frame < seconds * SECOND / GAP_NANOS; frame++) {
      now += GAP_NANOS;
      congestion.received(delayMillisOfFrame.applyAsInt(frame) * MILLI, now);
      nanos += congestion.isCongested(now) ? GAP_NANOS : 0;
    }
    return Math.round((double) nanos / SECOND);
  }
}
