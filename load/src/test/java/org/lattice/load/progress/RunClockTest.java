package org.lattice.load.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

final class RunClockTest {
  private long trueMicros;

  /** Starts 40 ms ahead and gains 100 parts in a million. */
  private final RunClock clock = new RunClock(() -> (40_000 + trueMicros) * 1000 + trueMicros / 10);

  @Test
  void followsADriftingClockThroughSlowAndLopsidedExchanges() {
    exchange(200, 200);
    clock.forgetError();
    for (int i = 0; i < 1500; i++) {
      trueMicros += 200_000;
      exchange(i % 4 == 0 ? 200 : 30_000, 200);

      assertThat(clock.micros()).isCloseTo(trueMicros, within(400L));
    }

    assertThat(clock.error().uncertaintyMs()).isCloseTo(0.2, within(0.01));
    assertThat(clock.error().driftMs()).isCloseTo(33, within(1.0));
  }

  @Test
  void keepsAGoodReadingThroughASpellOfSlowExchanges() {
    exchange(200, 200);
    for (int i = 0; i < 20; i++) {
      exchange(30_000, 200);
    }

    assertThat(clock.micros()).isCloseTo(trueMicros, within(400L));
  }

  private void exchange(long thereMicros, long backMicros) {
    var reply = new Note.Time(clock.localMicros(), trueMicros + thereMicros, 0);
    trueMicros += thereMicros + backMicros;
    clock.adjust(reply);
  }
}
