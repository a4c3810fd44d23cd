package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class KnownLimitTest {
  private final KnownLimit limit = new KnownLimit(0);
  private long now;

  @Test
  void aLimitThatIsMetAgainIsBelievedForLonger() {
    assertThat(limit.holds(now)).isFalse();
    assertThat(DoubleStream.of(100, 110, 95, 100).mapToLong(this::secondsHeld))
        .containsExactly(2L, 32L, 32L, 32L);
  }

  @Test
  void stallsAtOtherRatesHoldThePaceBackOnlyForAMoment() {
    assertThat(DoubleStream.of(100, 100, 300, 900, 100).mapToLong(this::secondsHeld))
        .containsExactly(2L, 32L, 2L, 2L, 2L);
  }

  /** Further queues meanwhile do not prolong it. */
  private long secondsHeld(double carried) {
    long start = now;
    do {
      limit.met(carried, now);
      now += SECOND;
    } while (limit.holds(now));
    return (now - start) / SECOND;
  }
}
