package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * Sets the rate of paced traffic by the delay that it causes. The relay is first in, first out, so
 * any queue that it builds is one that keystrokes wait in. The rate falls as soon as a queue shows,
 * and otherwise grows, faster the longer it has not had to fall.
 */
final class Pacer {
  private static final double FIRST_BYTES_PER_SECOND = 512 << 10;
  private static final double LEAST_BYTES_PER_SECOND = 32 << 10;
  private static final long TOLERATED_NANOS = 8 * MILLI;

  /** On a shorter link the rate would change faster than a tolerated queue can show. */
  private static final long LEAST_ROUND_TRIP_NANOS = 60 * MILLI;

  private static final long FORGET_NANOS = 10 * SECOND;
  private static final long LONG_AGO_NANOS = 3600 * SECOND;
  private static final int BURST_BYTES = 16 << 10;
  private static final double GENTLEST_CUT = 0.9;
  private static final double HARSHEST_CUT = 0.5;
  private static final double GROWTH_PER_ROUND_TRIP = 0.2;
  private static final double FIRST_GROWTH_PER_ROUND_TRIP = 0.6;
  private static final int CAUTIOUS_ROUND_TRIPS = 120;

  /** A sender that is short of CPU must not bank a rate that the link has never been tried at. */
  private static final double MOST_AHEAD_OF_USE = 1.5;

  /** Live traffic earns this share again, so that catching up is never left behind by typing. */
  private static final double EARNED_SHARE = 0.25;

  private final Throughput used;

  /** A queue delays every frame and jitter only some, so the least of a few tells them apart. */
  private final long[] queues = new long[8];

  private int reports;
  private long frameBytes;
  private double rate = FIRST_BYTES_PER_SECOND;
  private long readyNanos;
  private long lastLimitedNanos;
  private long lastCutNanos;
  private long lastReportNanos;

  Pacer(long now) {
    this.used = new Throughput(100 * MILLI, now);
    this.readyNanos = now - SECOND;
    this.lastReportNanos = now;
    this.lastLimitedNanos = now - LONG_AGO_NANOS;
    this.lastCutNanos = now - LONG_AGO_NANOS;
  }

  double bytesPerSecond() {
    return rate;
  }

  /** How long a sender must wait, if it may be this far ahead of the pace. */
  long waitNanos(long leadNanos, long now) {
    long wait = readyNanos - leadNanos - now;
    if (wait > 0) {
      lastLimitedNanos = now;
      return wait;
    }
    // A rate that has held nothing back for a while has not been tried on the link as it is now.
    if (now - lastLimitedNanos > FORGET_NANOS && rate > FIRST_BYTES_PER_SECOND) {
      double tried = 2 * MOST_AHEAD_OF_USE * used.bytesPerSecond(now);
      rate = Math.clamp(tried, FIRST_BYTES_PER_SECOND, rate);
      lastLimitedNanos = now - FORGET_NANOS / 2;
    }
    return 0;
  }

  /** Whether it has lately held something back. */
  boolean isLimiting(long roundTripNanos, long now) {
    return now - lastLimitedNanos < 2 * Math.max(roundTripNanos, LEAST_ROUND_TRIP_NANOS);
  }

  void sentLive(int bytes, long now) {
    if (readyNanos - now > 0) {
      readyNanos -= (long) (EARNED_SHARE * cost(bytes));
    }
  }

  void sent(long bytes, long now) {
    used.add(bytes, now);
    frameBytes = Math.min(bytes, 2 * BURST_BYTES);
    long burst = Math.max(2 * MILLI, cost(BURST_BYTES));
    readyNanos = now + Math.max(readyNanos - now, -burst) + cost(bytes);
  }

  void reported(long queueNanos, long roundTripNanos, long now) {
    queues[reports++ & (queues.length - 1)] = queueNanos;
    long queue = Long.MAX_VALUE;
    for (long sample : queues) {
      queue = Math.min(queue, sample);
    }
    long roundTrip = Math.max(roundTripNanos, LEAST_ROUND_TRIP_NANOS);
    // A frame takes time to cross a link even when nothing is ahead of it.
    long tolerated = Math.max(TOLERATED_NANOS, roundTrip / 16) + cost(frameBytes);
    boolean limiting = isLimiting(roundTripNanos, now);
    if (queue > tolerated) {
      // A pace that holds nothing back is the cause only of a long queue, and only if much is sent.
      if ((limiting || (queue > 4 * tolerated && used.bytesPerSecond(now) > rate / 4))
          && now - lastCutNanos > roundTrip + queue) {
        cut(queue - tolerated, roundTrip, now);
      }
    } else if (limiting && rate < MOST_AHEAD_OF_USE * used.bytesPerSecond(now)) {
      double calm = (double) (now - lastCutNanos) / roundTrip / CAUTIOUS_ROUND_TRIPS;
      double growth =
          calm > 2 ? FIRST_GROWTH_PER_ROUND_TRIP : GROWTH_PER_ROUND_TRIP * Math.min(1, calm);
      rate *= 1 + growth * Math.min(1, (double) (now - lastReportNanos) / roundTrip);
    }
    lastReportNanos = now;
  }

  private void cut(long excessNanos, long roundTripNanos, long now) {
    double share = (double) roundTripNanos / (roundTripNanos + excessNanos);
    rate = Math.max(LEAST_BYTES_PER_SECOND, rate * Math.clamp(share, HARSHEST_CUT, GENTLEST_CUT));
    // A lower rate alone would drain the queue only slowly.
    readyNanos = now + Math.max(0, readyNanos - now) + Math.min(excessNanos, roundTripNanos);
    lastCutNanos = now;
  }

  private long cost(long bytes) {
    return (long) (bytes * (SECOND / rate));
  }
}
