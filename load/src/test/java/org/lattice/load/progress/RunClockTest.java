package org.lattice.load.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class RunClockTest {
  private long trueMicros;
  private long boardStepMicros;

  /** Starts 40 ms ahead and gains 100 parts in a million. */
  private final RunClock clock = new RunClock(() -> (40_000 + trueMicros) * 1000 + trueMicros / 10);

  @Test
  void followsADriftingClockThroughSlowAndLopsidedExchanges() {
    idle(60);
    for (int i = 0; i < 1500; i++) {
      trueMicros += 200_000;
      exchange(i % 4 == 0 ? 200 : 30_000, 200);

      assertThat(clock.micros()).isCloseTo(trueMicros, within(400L));
    }

    assertThat(clock.error().uncertaintyMs()).isBetween(0.2, 0.3);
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

  @Test
  void staysWithinAMillisecondThroughMinutesWithoutOneQuickExchange() {
    idle(300);
    var random = new Random(1);
    long worstMicros = 0;
    while (trueMicros < 480_000_000) {
      trueMicros += 200_000;
      exchange(50_000 + random.nextInt(800_000), 5_000 + random.nextInt(100_000));
      worstMicros = Math.max(worstMicros, Math.abs(clock.micros() - trueMicros));
    }

    assertThat(worstMicros).isLessThan(1000);
    assertThat(clock.error().uncertaintyMs()).isBetween(worstMicros / 1000.0, 3.0);
  }

  @Test
  void ownsUpToAClockThatWasStepped() {
    idle(60);
    boardStepMicros = 25_000;
    exchange(200, 200);

    assertThat(clock.micros()).isCloseTo(trueMicros + boardStepMicros, within(400L));
    assertThat(clock.error().uncertaintyMs()).isGreaterThanOrEqualTo(25);
  }

  @Test
  void convertsAnEarlierTimeByTheOffsetThatHeldThen() {
    idle(10);
    long thenMicros = trueMicros;
    long thenNanos = 1000 * clock.localMicros();
    idle(300);

    assertThat(clock.microsAt(thenNanos)).isCloseTo(thenMicros, within(400L));
  }

  private void idle(int seconds) {
    for (int i = 0; i < 5 * seconds; i++) {
      trueMicros += 200_000;
      exchange(200, 200);
    }
    clock.forgetError();
  }

  private void exchange(long thereMicros, long backMicros) {
    var reply = new Note.Time(clock.localMicros(), trueMicros + thereMicros + boardStepMicros, 0);
    trueMicros += thereMicros + backMicros;
    clock.adjust(reply);
  }
}
