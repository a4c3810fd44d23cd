package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.junit.jupiter.api.Test;

class SharedPaceTest {
  private static final int FIRST = 320 << 10;
  private static final int LEAST = 32 << 10;
  private static final long END = 30 * SECOND;

  private final Pacer pacer = new Pacer(FIRST, 0);
  private final SharedPace shared = new SharedPace(pacer);
  private final Pacer thin = new Pacer(1 << 20, 0);
  private final Pacer other = new Pacer(1 << 20, 0);

  @Test
  void aQueueThatOnePeerReportsHoldsUpOnlyThatPeer() {
    meetALongQueue(thin);

    shared.needed(thin, END);
    assertThat(pacer.bytesPerSecond()).isEqualTo(LEAST);

    shared.needed(other, END);
    assertThat(pacer.waitNanos(0, END)).isZero();
    assertThat(pacer.bytesPerSecond()).isEqualTo(FIRST);
    assertThat(thin.bytesPerSecond()).isEqualTo(LEAST);
    assertThat(thin.waitNanos(0, END)).isPositive();
  }

  @Test
  void aQueueThatTwoPeersReportHoldsUpAll() {
    meetALongQueue(thin, other);

    shared.needed(new Pacer(1 << 20, 0), END);
    assertThat(pacer.waitNanos(0, END)).isPositive();
    assertThat(pacer.bytesPerSecond()).isEqualTo(LEAST);
  }

  private void meetALongQueue(Pacer... witnesses) {
    for (long now = 0; now < END; now += 10 * MILLI) {
      if (pacer.waitNanos(0, now) == 0) {
        pacer.sent(4000, now);
      }
      for (Pacer witness : witnesses) {
        shared.reported(witness, 300 * MILLI, 80 * MILLI, now);
      }
    }
    pacer.sent(64 << 10, END);
  }
}
