package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedPaceTest {
  private static final int FIRST = 320 << 10;
  private static final int LEAST = 32 << 10;
  private static final long END = 30 * SECOND;

  private final Pacer pacer = new Pacer(FIRST, 0);
  private final SharedPace shared = new SharedPace(pacer);
  private final Pacer thin = new Pacer(1 << 20, 0);
  private final Pacer other = new Pacer(1 << 20, 0);
  private final Pacer third = new Pacer(1 << 20, 0);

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
  void aQueueThatTwoPeersReportHoldsUpOnlyThoseTwo() {
    meetALongQueue(thin, other);

    shared.needed(thin, END);
    shared.needed(other, END);
    assertHoldsUpAll();

    shared.needed(third, END);
    assertThat(pacer.waitNanos(0, END)).isZero();
    assertThat(pacer.bytesPerSecond()).isEqualTo(FIRST);
    for (Pacer witness : List.of(thin, other)) {
      assertThat(witness.bytesPerSecond()).isEqualTo(LEAST);
      assertThat(witness.waitNanos(0, END)).isPositive();
    }
  }

  @Test
  void aThirdThatHasMetItTooWaitsWithThem() {
    meetALongQueue(thin, other, third);
    meetALongQueue(END, END + 10 * SECOND, thin, other);

    shared.needed(third, END + 10 * SECOND);
    assertHoldsUpAll();
  }

  @Test
  void aQueueThatManyPeersReportHoldsUpAll() {
    meetALongQueue(Stream.generate(() -> new Pacer(1 << 20, 0)).limit(9).toArray(Pacer[]::new));

    shared.needed(third, END);
    assertHoldsUpAll();
  }

  private void assertHoldsUpAll() {
    assertThat(pacer.waitNanos(0, END)).isPositive();
    assertThat(pacer.bytesPerSecond()).isEqualTo(LEAST);
  }

  private void meetALongQueue(Pacer... witnesses) {
    meetALongQueue(0, END, witnesses);
  }

  private void meetALongQueue(long start, long end, Pacer... witnesses) {
    for (long now = start; now < end; now += 10 * MILLI) {
      if (pacer.waitNanos(0, now) == 0) {
        pacer.sent(4000, now);
      }
      for (Pacer witness : witnesses) {
        shared.reported(witness, 300 * MILLI, 80 * MILLI, now);
      }
    }
    pacer.sent(64 << 10, end);
  }
}
