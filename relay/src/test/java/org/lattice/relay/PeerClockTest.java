package org.lattice.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClockTest {
  private static final long MILLI = 1_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {-200e-6, 0, 200e-6})
  void isNeverEarlyAndIgnoresQueuingDespiteDrift(double drift) {
    var random = new SplittableRandom(1);
    var clock = new PeerClock();
    for (long now = 0; now < 600_000 * MILLI; now += 8 * MILLI) {
      long theirs = Long.MAX_VALUE - 5000 * MILLI + (long) (now * (1 + drift)); // It wraps.
      long transit = MILLI / 10 + (now % (40 * MILLI) == 0 ? 0 : random.nextLong(7 * MILLI));
      clock.observe(theirs, now + transit);
      long error = clock.toOurs(theirs, now + transit) - now;
      assertThat(error).isBetween(0L, MILLI / 5);
    }
  }
}
