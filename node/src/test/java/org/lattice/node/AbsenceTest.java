package org.lattice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbsenceTest {
  private final Absence absence = new Absence();

  private void wake(int times, long... lateMillis) {
    for (int i = 0; i < times; i++) {
      absence.woke(
          MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(lateMillis[i % lateMillis.length]));
    }
  }

  @Test
  void aProcessThatIsAwayAtEveryOtherWakingIsNoticedInSecondsAndForgottenAfterwards() {
    wake(70, 0, 10);
    assertThat(absence.share()).isBetween(0.35, 0.55);

    wake(120, 0);
    assertThat(absence.share()).isLessThan(0.1);
  }

  @ParameterizedTest
  @CsvSource({
    "'cpu  170 6 55 227 6 1 80 255 0 0', 0.45",
    "'cpu  161 0 46 435 4 2 140 12 0 0', 0.03",
    "'cpu  20 0 10 740 0 0 0 30 0 0', 0.15"
  })
  void stolenTimeIsAShareOfWhatWasWantedUnlessThatWasLittle(String second, double share) {
    for (int i = 0; i < 30; i++) {
      absence.counted(new Absence.Ticks(0, 0), Absence.Ticks.parse(second));
    }

    assertThat(absence.share()).isCloseTo(share, within(0.01));
  }

  @Test
  void slowWakingsAndOneLongPauseCountForLittle() {
    wake(1000, 2);
    assertThat(absence.share()).isZero();

    wake(1, 60_000);
    assertThat(absence.share()).isLessThan(0.1);
  }
}
