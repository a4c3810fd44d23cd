package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * Sets the rate of bulk traffic by the delay that it causes. The relay is first in, first out, so
 * any queue that bulk builds is one that keystrokes wait in. The rate falls as soon as a queue
 * shows, and otherwise grows, faster the longer it has not had to fall.
 */
final class Pacer {
  private static final double LEAST_BYTES_PER_SECOND = 32 << 10;
  private static final long TOLERATED_NANOS = 8 * MILLI;

  /** On a shorter link the rate would change faster than a tolerated queue can show. */
  private static final long LEAST_ROUND_TRIP_NANOS = 60 * MILLI;

  private static final long FORGET_NANOS = 10 * SECOND;
  private static final long LONG_AGO_NANOS = 3600 * SECOND;
  private static final int BURST_BYTES = 32 << 10;
  private static final double CUT = 0.9;
  private static final int CAUTIOUS_ROUND_TRIPS = 120;

  /** A sender that is short of CPU must not bank a rate that the link has never been tried at. */
  private static final double MOST_AHEAD_OF_USE = 1.5;

  private final Throughput used;
  private final double firstRate;
  private final double growthPerRoundTrip;

  /** A queue delays every frame and jitter only some, so the least of a few tells them apart. */
  private final long[] queues = new long[8];

  private int reports;
  private long frameBytes;
  private long sentBytes;
  private double rate;
  private long readyNanos;
  private long lastLimitedNanos;
  private long lastCutNanos;
  private long lastReportNanos;

  Pacer(double firstBytesPerSecond, double growthPerRoundTrip, long now) {
    this.used = new Throughput(100 * MILLI, now);
    this.firstRate = firstBytesPerSecond;
    this.growthPerRoundTrip = growthPerRoundTrip;
    this.rate = firstRate;
    this.readyNanos = now - SECOND;
    this.lastReportNanos = now;
    this.lastLimitedNanos = now - LONG_AGO_NANOS;
    this.lastCutNanos = now - LONG_AGO_NANOS;
  }

  double bytesPerSecond() {
    return rate;
  }

  long sentBytes() {
    return sentBytes;
  }

  /** How long a sender must wait. */
  long waitNanos(long now) {
    // A rate that has held nothing back for a while has not been tried on the link as it is now.
    if (now - lastLimitedNanos > FORGET_NANOS && readyNanos - now <= 0) {
      rate = firstRate;
      lastCutNanos = now - LONG_AGO_NANOS;
    }
    if (readyNanos - now <= 0) {
      return 0;
    }
    lastLimitedNanos = now;
    return readyNanos - now;
  }

  /**
   * Live traffic earns bulk as much again, so that catching up always outruns what is being typed.
   */
  void sentLive(int bytes, long now) {
    if (readyNanos - now > 0) {
      readyNanos -= cost(bytes);
    }
  }

  void sent(long bytes, long now) {
    used.add(bytes, now);
    sentBytes += bytes;
    frameBytes = Math.min(bytes, BURST_BYTES);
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
    // Only a pace that holds something back can be the cause of a queue, or be shown to be safe.
    boolean limiting = now - lastLimitedNanos < 2 * roundTrip;
    if (limiting && queue > tolerated) {
      if (now - lastCutNanos > roundTrip + queue) {
        rate = Math.max(LEAST_BYTES_PER_SECOND, rate * CUT);
        // A lower rate alone would drain the queue only slowly.
        readyNanos = now + Math.max(0, readyNanos - now) + Math.min(queue - tolerated, roundTrip);
        lastCutNanos = now;
      }
    } else if (limiting && rate < MOST_AHEAD_OF_USE * used.bytesPerSecond(now)) {
      double boldness =
          Math.min(1, (double) (now - lastCutNanos) / roundTrip / CAUTIOUS_ROUND_TRIPS);
      double roundTrips = Math.min(1, (double) (now - lastReportNanos) / roundTrip);
      rate *= 1 + growthPerRoundTrip * boldness * roundTrips;
    }
    lastReportNanos = now;
  }

  private long cost(long bytes) {
    return (long) (bytes * (SECOND / rate));
  }
}
