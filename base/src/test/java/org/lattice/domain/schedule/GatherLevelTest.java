package org.lattice.domain.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import org.junit.jupiter.api.Test;
import org.lattice.protocol.Protocols;

class GatherLevelTest {
  private static final int SAMPLE_MILLIS = 25;

  private final GatherLevel level = new GatherLevel(0);
  private long now;

  @Test
  void aFullLoopWithoutAQueueAsksForNothing() {
    pass(5000, 20);
    assertThat(level.millis()).isZero();
  }

  @Test
  void stallsThatDrainByThemselvesAskForNothing() {
    for (int i = 0; i < 10; i++) {
      pass(200, 150);
      assertThat(level.millis()).isZero();
      pass(500, 0);
    }
  }

  @Test
  void oneLongStallIsSoonForgottenThoughTheLoopStaysFull() {
    pass(400, 150);
    assertThat(level.millis()).isEqualTo(300);
    pass(1000, 0);
    assertThat(level.millis()).isZero();
  }

  @Test
  void aLoopTooSlowToSampleOftenStillRaisesItSoon() {
    level.sample(200 * MILLI, 0.95, 200 * MILLI);
    level.sample(200 * MILLI, 0.95, 400 * MILLI);
    assertThat(level.millis()).isZero();
    level.sample(200 * MILLI, 0.95, 600 * MILLI);
    assertThat(level.millis()).isEqualTo(400);
  }

  @Test
  void aQueueThatCostsLessThanGatheringAsksForNothing() {
    pass(5000, 90);
    assertThat(level.millis()).isZero();
  }

  @Test
  void aQueueThatStaysRaisesItToTheLimit() {
    pass(1500, 100);
    assertThat(level.millis()).isEqualTo(Protocols.LONGEST_GATHER_MILLIS);
  }

  @Test
  void onceBegunAShortQueueThatStaysRaisesItToTheLimit() {
    pass(300, 150);
    pass(1200, 60);
    assertThat(level.millis()).isEqualTo(Protocols.LONGEST_GATHER_MILLIS);
  }

  @Test
  void itFallsSlowlyOnceAQueueHasComeBack() {
    pass(400, 150);
    pass(400, 0);
    int tooLow = level.millis();
    pass(350, 60);
    pass(2000, 0);
    assertThat(level.millis()).isGreaterThan(tooLow);
  }

  @Test
  void aNewLeadersBacklogIsSoonForgottenThoughItCameBack() {
    level.excuse(now);
    pass(1500, 400);
    pass(400, 0);
    pass(600, 200);
    assertThat(level.millis()).isEqualTo(Protocols.LONGEST_GATHER_MILLIS);

    pass(1500, 0);

    assertThat(level.millis()).isZero();
  }

  private void pass(int millis, int queueMillis) {
    for (int i = 0; i < millis / SAMPLE_MILLIS; i++) {
      now += SAMPLE_MILLIS * MILLI;
      level.sample(queueMillis * MILLI, 0.95, now);
    }
  }
}
