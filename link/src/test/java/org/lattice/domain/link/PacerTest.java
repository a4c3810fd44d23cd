package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A pacer in simulated time, sending into a first-in, first-out link whose speed it is not told.
 */
class PacerTest {
  private static final long SETTLED_NANOS = 30 * SECOND;
  private static final long END_NANOS = 90 * SECOND;

  private record Report(long atNanos, int bytes, long queueNanos) {}

  @ParameterizedTest
  @CsvSource({"10, 80, 10", "100, 80, 10", "1000, 80, 10", "100, 20, 2", "50, 400, 40"})
  void fillsMostOfALinkWithoutQueueingMuchOnIt(int mbit, int roundTripMillis, int jitterMillis) {
    double capacity = mbit * 1e6 / 8;
    long roundTrip = roundTripMillis * MILLI;
    var random = new SplittableRandom(1);
    Pacer pacer = new Pacer(1 << 20, 0);
    var reports = new ArrayDeque<Report>();
    List<Long> queues = new ArrayList<>();
    long busyUntil = 0;
    long sent = 0;

    for (long now = 0; now < END_NANOS; now += 100 * MICRO) {
      while (!reports.isEmpty() && reports.getFirst().atNanos() <= now) {
        Report report = reports.removeFirst();
        pacer.delivered(report.bytes(), now);
        pacer.reported(report.queueNanos(), roundTrip, now);
      }
      if (pacer.waitNanos(0, now) == 0) {
        int bytes = Math.clamp((long) pacer.bytesPerSecond() / 400, 4 << 10, 48 << 10);
        pacer.sent(bytes, now);
        long ahead = Math.max(0, busyUntil - now);
        busyUntil = Math.max(busyUntil, now) + (long) (bytes * SECOND / capacity);
        long jitter = random.nextLong(jitterMillis * MILLI);
        reports.add(new Report(busyUntil + roundTrip, bytes, ahead + jitter));
        if (now > SETTLED_NANOS) {
          sent += bytes;
          queues.add(busyUntil - now);
        }
      }
    }

    queues.sort(null);
    assertThat(sent / (capacity * (END_NANOS - SETTLED_NANOS) / SECOND)).isGreaterThan(0.7);
    assertThat(queues.get(queues.size() * 99 / 100)).isLessThan(10 * MILLI + roundTrip / 3);
  }

  @Test
  void aFewSlowPeersAmongManyDoNotLowerThePace() {
    double first = 50 << 20;
    var random = new SplittableRandom(1);
    Pacer pacer = new Pacer(first, 0);
    for (long now = 0; now < 10 * SECOND; now += 500 * MICRO) {
      while (pacer.waitNanos(0, now) == 0) {
        pacer.sent(16 << 10, now);
      }
      pacer.delivered((long) (first / 2000), now);
      pacer.reported(random.nextInt(10) == 0 ? 100 * MILLI : MILLI, 80 * MILLI, now);
    }
    assertThat(pacer.bytesPerSecond()).isGreaterThanOrEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"30, 200", "30, 30", "200, 1000"})
  void stallsThatHoldEveryFrameDoNotLowerThePace(int stallMillis, int gapMillis) {
    double offered = 20 << 20;
    var random = new SplittableRandom(1);
    Pacer pacer = new Pacer(offered, 0);
    var reports = new ArrayDeque<Report>();
    long stallStart = 0;
    long stallEnd = 0;

    for (long now = 0; now < END_NANOS; now += MILLI) {
      if (now >= stallEnd) {
        stallStart = now + (long) (random.nextExponential() * gapMillis * MILLI);
        stallEnd = stallStart + (long) (random.nextExponential() * stallMillis * MILLI);
      }
      while (!reports.isEmpty() && reports.getFirst().atNanos() <= now) {
        Report report = reports.removeFirst();
        pacer.delivered(report.bytes(), now);
        pacer.reported(report.queueNanos(), 80 * MILLI, now);
      }
      if (pacer.waitNanos(0, now) == 0) {
        int bytes = (int) (offered / 1000);
        long held = now >= stallStart ? stallEnd - now : 0;
        pacer.sent(bytes, now);
        reports.add(new Report(now + held + 80 * MILLI, bytes, held));
      }
    }

    assertThat((double) pacer.sentBytes()).isGreaterThan(0.7 * offered * END_NANOS / SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aPaceThatStartsAmidStallsStillGrows(long seed) {
    Pacer pacer = new Pacer(320 << 10, 0);
    sendAmidStalls(pacer, seed, END_NANOS);

    assertThat(pacer.sentBytes() / (END_NANOS / SECOND)).isGreaterThan(5 << 20);
  }

  @Test
  void theFirstStallsAfterALullAreSeldomTakenForAQueue() {
    int cut = 0;
    for (int seed = 0; seed < 400; seed++) {
      Pacer pacer = new Pacer(320 << 10, -60 * SECOND);
      sendAmidStalls(pacer, seed, SECOND);
      cut += pacer.isBelowFirst() ? 1 : 0;
    }

    assertThat(cut).isLessThan(8);
  }

  private static void sendAmidStalls(Pacer pacer, long seed, long endNanos) {
    var random = new SplittableRandom(seed);
    var reports = new ArrayDeque<Report>();
    long stallStart = 0;
    long stallEnd = 0;
    for (long now = 0; now < endNanos; now += MILLI) {
      if (now >= stallEnd) {
        stallStart = now + (long) (random.nextExponential() * 30 * MILLI);
        stallEnd = stallStart + (long) (random.nextExponential() * 60 * MILLI);
      }
      while (!reports.isEmpty() && reports.getFirst().atNanos() <= now) {
        Report report = reports.removeFirst();
        pacer.delivered(report.bytes(), now);
        pacer.reported(report.queueNanos(), 80 * MILLI, now);
      }
      if (pacer.waitNanos(0, now) == 0) {
        int bytes = Math.clamp((long) pacer.bytesPerSecond() / 400, 4 << 10, 48 << 10);
        long held = now >= stallStart ? stallEnd - now : 0;
        pacer.sent(bytes, now);
        reports.add(new Report(now + held + 80 * MILLI, bytes, held + random.nextLong(10 * MILLI)));
      }
    }
  }

  @Test
  void aDelayOfMinutesStopsThePaceOnlyBriefly() {
    Pacer pacer = new Pacer(1 << 20, 0);
    for (long now = 0; now < 120 * SECOND; now += 10 * MILLI) {
      long wait = pacer.waitNanos(0, now);
      assertThat(wait).isLessThan(2 * SECOND);
      if (wait == 0) {
        pacer.sent(16 << 10, now);
      }
      pacer.reported(now < SECOND ? 0 : 120 * SECOND, 60 * SECOND, now);
    }
    assertThat(pacer.bytesPerSecond()).isLessThan(1 << 20);
  }

  @Test
  void aQueueThatLiveTrafficMakesDoesNotStarveWhatIsPaced() {
    Pacer pacer = new Pacer(1 << 20, 0);
    for (long now = 0; now < 10 * SECOND; now += MILLI) {
      pacer.sentLive(4000, now);
      if (pacer.waitNanos(0, now) == 0) {
        pacer.sent(4000, now);
        pacer.delivered(4000, now);
        pacer.reported(30 * MILLI, 80 * MILLI, now);
      }
    }
    assertThat(pacer.sentBytes()).isBetween(14_000_000L, 21_000_000L);
  }

  @ParameterizedTest
  @CsvSource({"300, 200, true", "300, 30, false", "20000, 200, false"})
  void aLinkIsThinIfLittleTrafficMakesALongQueue(int bytesPerMilli, int queueMillis, boolean thin) {
    Pacer pacer = new Pacer(1 << 20, 0);
    for (long now = 0; now < 2 * SECOND; now += MILLI) {
      pacer.sentLive(bytesPerMilli, now);
      pacer.reported(now < SECOND ? 0 : queueMillis * MILLI, 80 * MILLI, now);
    }
    assertThat(pacer.isThin(2 * SECOND)).isEqualTo(thin);
    assertThat(pacer.isThin(60 * SECOND)).isFalse();
  }

  @Test
  void aLinkIsNoLongerThinOnceItsPaceHasOutgrownOne() {
    Pacer pacer = new Pacer(300_000, 0);
    long now = 0;
    for (; now < SECOND; now += MILLI) {
      sendAtPace(pacer, 200 * MILLI, now);
    }
    assertThat(pacer.isThin(now)).isTrue();

    for (; now < 10 * SECOND; now += MILLI) {
      sendAtPace(pacer, 0, now);
    }
    assertThat(pacer.isThin(now)).isFalse();
  }

  private static void sendAtPace(Pacer pacer, long queueNanos, long now) {
    if (pacer.waitNanos(0, now) == 0) {
      pacer.sent(4000, now);
      pacer.delivered(4000, now);
    }
    pacer.reported(queueNanos, 80 * MILLI, now);
  }

  @Test
  void liveTrafficThatMeetsNoQueueRaisesThePaceToStartFrom() {
    Pacer pacer = new Pacer(300_000, 0);
    for (long now = 0; now < 3 * SECOND; now += MILLI) {
      pacer.sentLive(500, now);
    }
    assertThat(pacer.bytesPerSecond()).isBetween(1.5e6, 2.5e6);
  }

  @Test
  void doesNotBankARateThatASlowSenderNeverTried() {
    Pacer pacer = new Pacer(1 << 20, 0);

    // Bursts that are held back, and so look limited, but average 2 MB/s at most.
    for (long now = 0; now < 10 * SECOND; now += 20 * MILLI) {
      pacer.sent(40_000, now);
      var _ = pacer.waitNanos(0, now);
      pacer.delivered(40_000, now);
      pacer.reported(0, 80 * MILLI, now);
    }

    assertThat(pacer.bytesPerSecond()).isBetween(2e6, 4e6);
  }
}
