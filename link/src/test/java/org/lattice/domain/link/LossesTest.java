package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class LossesTest {
  private static final long LATE_NANOS = 40 * MILLI;

  private final Losses losses = new Losses();
  private long sequence;
  private long now;

  @Test
  void aBusyLinkThatLosesNothingDropsToOneCopy() {
    send(1100, 5 * MILLI, _ -> false, 0);

    assertThat(losses.wantedCopies()).isEqualTo(1);
  }

  @Test
  void aQuietLinkKeepsTwoBecauseItWouldNoticeLossTooLate() {
    send(3000, SECOND, _ -> false, 0);

    assertThat(losses.wantedCopies()).isEqualTo(2);
  }

  @Test
  void oneLossBringsTheSecondCopyBack() {
    send(1100, 5 * MILLI, _ -> false, 0);
    send(40, 5 * MILLI, frame -> frame == 1, 1);

    assertThat(losses.wantedCopies()).isEqualTo(2);
  }

  @Test
  void singleLossesNeverAskForAThird() {
    send(10_000, 5 * MILLI, frame -> frame % 50 == 7, 1);

    assertThat(losses.wantedCopies()).isEqualTo(2);
  }

  @Test
  void burstsGetAThirdCopyForAsLongAsTheyLast() {
    send(5000, 5 * MILLI, frame -> frame % 100 == 7, 2);
    assertThat(losses.wantedCopies()).isEqualTo(3);

    send(13_000, 5 * MILLI, frame -> frame % 50 == 7, 1);
    assertThat(losses.wantedCopies()).isEqualTo(2);
  }

  @Test
  void burstsThatOutlastTheThirdCopyGetAFourth() {
    send(5000, 5 * MILLI, frame -> frame % 100 == 7, 3);

    assertThat(losses.wantedCopies()).isEqualTo(4);
  }

  @Test
  void framesThatComeLongAfterTheirSuccessorsCountAsLost() {
    for (int pair = 0; pair < 50; pair++, sequence += 2) {
      arriveTwice(sequence + 2, 5 * MILLI);
      arriveTwice(sequence + 1, 10 * MILLI);
    }
    assertThat(losses.wantedCopies()).isEqualTo(2);

    for (int pair = 0; pair < 50; pair++, sequence += 2) {
      arriveTwice(sequence + 2, 5 * MILLI);
      arriveTwice(sequence + 1, 2 * LATE_NANOS);
    }
    assertThat(losses.wantedCopies()).isEqualTo(3);
  }

  private void arriveTwice(long number, long afterNanos) {
    now += afterNanos;
    losses.received(number, number, 2, LATE_NANOS, now);
    losses.repeated(number);
  }

  /** Sends frames as often as is wanted. The unlucky ones lose some copies. */
  private void send(int frames, long gapNanos, IntPredicate unlucky, int lostCopies) {
    for (int frame = 0; frame < frames; frame++) {
      now += gapNanos;
      sequence++;
      int copies = losses.wantedCopies();
      int arriving = copies - (unlucky.test(frame) ? lostCopies : 0);
      if (arriving > 0) {
        losses.received(sequence, sequence, copies, LATE_NANOS, now);
      }
      for (int copy = 1; copy < arriving; copy++) {
        losses.repeated(sequence);
      }
    }
  }
}
