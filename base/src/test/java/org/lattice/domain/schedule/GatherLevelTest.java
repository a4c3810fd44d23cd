package org.lattice.domain.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import org.junit.jupiter.api.Test;
import org.lattice.protocol.Protocols;

class GatherLevelTest {
  private static final int SAMPLE_MILLIS = 25;
  private static final double FULL = 0.95;

  private final GatherLevel level = new GatherLevel(0);
  private long now;
  private int highest;

  @Test
  void aQueueThatCostsLessThanGatheringAsksForNothing() {
    pass(60_000, 90, FULL);
    assertThat(highest).isZero();
  }

  @Test
  void stallsThatDrainByThemselvesAskForNothing() {
    for (int i = 0; i < 10; i++) {
      now += 400 * MILLI;
      pass(125, 400, FULL);
      pass(500, 0, FULL);
    }
    assertThat(highest).isZero();
  }

  @Test
  void aWaitThatAFullLoopDoesNotCauseIsNeverExceeded() {
    pass(10_000, 350, 0.7);
    assertThat(highest).isZero();
    pass(10_000, 500, 0.7);
    assertThat(highest).isEqualTo(300);
    pass(25, 0, 0.7);
    assertThat(level.millis()).isZero();
  }

  @Test
  void aShortSpellAsksForLittleAndIsForgottenAtOnce() {
    pass(1000, 150, FULL);
    assertThat(highest).isBetween(200, 250);
    pass(25, 0, FULL);
    assertThat(level.millis()).isZero();
  }

  @Test
  void aSurgeRaisesItToTheLimitWithinASecond() {
    for (int queue = 0; queue < 500; queue += 15) {
      pass(25, queue, FULL);
    }
    assertThat(level.millis()).isEqualTo(Protocols.LONGEST_GATHER_MILLIS);
  }

  @Test
  void aLoopTooSlowToSampleOftenStillRaisesItSoon() {
    level.sample(200 * MILLI, FULL, 200 * MILLI);
    assertThat(level.millis()).isZero();
    level.sample(200 * MILLI, FULL, 400 * MILLI);
    assertThat(level.millis()).isGreaterThanOrEqualTo(200);
  }

  /** Credit keeps the rest of the queue at the senders. */
  @Test
  void aShortQueueThatStaysOnAFullLoopRaisesItToTheLimit() {
    pass(2500, 200, FULL);
    assertThat(level.millis()).isEqualTo(Protocols.LONGEST_GATHER_MILLIS);
  }

  @Test
  void itStaysWhileTheLoopIsFullAndGoesOnceThatHasRoom() {
    pass(5000, 300, FULL);
    pass(2000, 20, FULL);
    assertThat(level.millis()).isGreaterThan(600);
    pass(500, 0, 0.5);
    assertThat(level.millis()).isZero();
  }

  private void pass(int millis, int queueMillis, double share) {
    for (int i = 0; i < millis / SAMPLE_MILLIS; i++) {
      now += SAMPLE_MILLIS * MILLI;
      level.sample(queueMillis * MILLI, share, now);
      highest = Math.max(highest, level.millis());
    }
  }
}
