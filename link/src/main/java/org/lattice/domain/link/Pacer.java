package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;

/**
 * Sets the rate of paced traffic by the delay that it causes. The relay is first in, first out, so
 * any queue that it builds is one that keystrokes wait in. The rate falls as soon as a queue shows,
 * and otherwise grows, faster the longer it has not had to fall.
 */
final class Pacer {

  private static final double LEAST_BYTES_PER_SECOND = 32 << 10;
  private static final long TOLERATED_NANOS = 8 * MILLI;

  /** On a shorter link the rate would change faster than a tolerated queue can show. */
  private static final long LEAST_ROUND_TRIP_NANOS = 60 * MILLI;

  /** A link is thin if so long a queue stands on it while it carries less than this. */
  private static final long LONG_QUEUE_NANOS = 50 * MILLI;

  private static final double THIN_BYTES_PER_SECOND = 2 << 20;
  private static final long THIN_MEMORY_NANOS = 30 * SECOND;

  /** A relay can delay some peers' frames for minutes, and the others share a pace with them. */
  private static final long LONGEST_PAUSE_NANOS = SECOND;

  private static final long FORGET_NANOS = 10 * SECOND;
  private static final long LONG_AGO_NANOS = 3600 * SECOND;
  private static final int BURST_BYTES = 16 << 10;
  private static final double GENTLEST_CUT = 0.9;
  private static final double HARSHEST_CUT = 0.6;
  private static final double HARSHEST_FIRST_CUT = 0.5;
  private static final double GROWTH_PER_ROUND_TRIP = 0.2;
  private static final double FIRST_GROWTH_PER_ROUND_TRIP = 0.6;

  /** On a thin link reports are few, and an overshoot would stand for long before the next. */
  private static final double MOST_ROUND_TRIPS_PER_REPORT = 0.25;

  private static final double ROOM_PER_LIVE_BYTE = 4;
  private static final double TYPING_BYTES_PER_SECOND = 300;

  /**
   * At a lower pace reports are so few that typists would queue long before stalls are ruled out.
   */
  private static final double WARY_BYTES_PER_SECOND = 640 << 10;

  private static final double SAFE_SHARE = 0.85;
  private static final double REFUTED_AT = 2.5;
  private static final int CAUTIOUS_ROUND_TRIPS = 120;

  /** The rate stays near what has arrived, which bounds the queue before any report shows it. */
  private static final double MOST_AHEAD_OF_DELIVERY = 1.6;

  private final Throughput delivered;
  private final Throughput live;
  private double firstRate;
  private long lastCutQueueNanos;

  private final StandingQueue standing;
  private final ProvenRate proven;
  private final KnownLimit limit;
  private double lastDeliveryRate;

  private double rate;
  private double rateAtCut;
  private long sentBytes;
  private long readyNanos;
  private long lastLimitedNanos;
  private long lastCutNanos;
  private long lastReportNanos;
  private long thinNanos;
  private boolean givesWay;

  Pacer(double firstBytesPerSecond, long now) {
    this.firstRate = firstBytesPerSecond;
    this.rate = firstRate;
    this.proven = new ProvenRate(now);
    this.limit = new KnownLimit(now);
    this.standing = new StandingQueue(now);
    this.delivered = new Throughput(150 * MILLI, now);
    this.live = new Throughput(SECOND / 2, now);
    this.readyNanos = now - SECOND;
    this.lastReportNanos = now;
    this.thinNanos = now - LONG_AGO_NANOS;
    this.lastLimitedNanos = now - LONG_AGO_NANOS;
    this.lastCutNanos = now - LONG_AGO_NANOS;
  }

  double bytesPerSecond() {
    return rate;
  }

  /** A pace that has outgrown any thin link shows that the queue was something else. */
  boolean isThin(long now) {
    return now - thinNanos < THIN_MEMORY_NANOS && rate < THIN_BYTES_PER_SECOND;
  }

  /** What it may assume of the link, until a queue shows otherwise. */
  void assume(double bytesPerSecond, long now) {
    firstRate = Math.max(firstRate, bytesPerSecond);
    if (now - lastCutNanos >= LONG_AGO_NANOS) {
      rate = Math.max(rate, firstRate);
    }
  }

  void raiseTo(double bytesPerSecond, long now) {
    rate = Math.max(rate, bytesPerSecond);
    lastLimitedNanos = now - FORGET_NANOS / 2;
  }

  /** How long a sender must wait, if it may be this far ahead of the pace. */
  long waitNanos(long leadNanos, long now) {
    long wait = readyNanos - leadNanos - now;
    if (wait > 0) {
      lastLimitedNanos = now;
      return wait;
    }
    // A rate that has held nothing back for a while has not been tried on the link as it is now.
    if (now - lastLimitedNanos > FORGET_NANOS && rate > firstRate) {
      double tried = 2 * MOST_AHEAD_OF_DELIVERY * delivered.bytesPerSecond(now);
      rate = Math.clamp(tried, firstRate, rate);
      lastLimitedNanos = now - FORGET_NANOS / 2;
    }
    return 0;
  }

  /** Whether it has lately held something back. */
  boolean isLimiting(long roundTripNanos, long now) {
    return now - lastLimitedNanos < 2 * Math.max(roundTripNanos, LEAST_ROUND_TRIP_NANOS);
  }

  void sentLive(int bytes, long now) {
    live.add(bytes, now);
    // A link that carries live traffic and its copies without a queue probably has room for more.
    boolean unqueued = now - lastCutNanos > THIN_MEMORY_NANOS;
    rate =
        Math.max(rate, unqueued ? ROOM_PER_LIVE_BYTE * live.bytesPerSecond(now) : leastRate(now));
  }

  long sentBytes() {
    return sentBytes;
  }

  void sent(long bytes, long now) {
    sentBytes += bytes;
    givesWay = false;
    long burst = Math.max(2 * MILLI, cost(BURST_BYTES));
    readyNanos = now + Math.max(readyNanos - now, -burst) + cost(bytes);
  }

  /**
   * What was just sent is bulk, which gives way to anyone who types. The rate then looks for the
   * link's limit slowly. While that is known, the link idles for 1.5 times as long as {@code
   * spareBytes} take, so the rate neither grows nor meets a queue. See journal/bundles.md.
   */
  void giveWay(long spareBytes, long now) {
    givesWay = live.bytesPerSecond(now) > TYPING_BYTES_PER_SECOND;
    if (givesWay && limit.holds(now)) {
      readyNanos += cost(spareBytes * 3 / 2);
    }
  }

  /** The peer has acknowledged this many more paced bytes. */
  void delivered(long bytes, long now) {
    delivered.add(bytes, now);
    lastDeliveryRate = delivered.bytesPerSecond(now);
  }

  /** Returns whether it has cut the rate. */
  boolean reported(long queueNanos, long roundTripNanos, long now) {
    long roundTrip = Math.max(roundTripNanos, LEAST_ROUND_TRIP_NANOS);
    long tolerated = Math.max(TOLERATED_NANOS, roundTrip / 16);
    proven.carried(queueNanos <= tolerated ? Math.min(rate, lastDeliveryRate) : 0, now);
    // Well below what the link has just carried, a delay probably has another cause.
    double safeRate = SAFE_SHARE * proven.bytesPerSecond();
    boolean safe = rate < safeRate;
    long patience = safe ? 2 * roundTrip : roundTrip / 2;
    boolean wary = givesWay && rate < WARY_BYTES_PER_SECOND;
    long excess = standing.reported(queueNanos, tolerated, patience, wary, now);
    boolean limiting = isLimiting(roundTripNanos, now);
    long sinceReport = now - lastReportNanos;
    lastReportNanos = now;
    if (excess > 0) {
      if (excess > LONG_QUEUE_NANOS
          && live.bytesPerSecond(now) + delivered.bytesPerSecond(now) < THIN_BYTES_PER_SECOND) {
        thinNanos = now;
      }
      // A pace that holds nothing back is the cause only of a long queue, and only if much is sent.
      if ((limiting || (excess > 3 * tolerated && delivered.bytesPerSecond(now) > rate / 4))
          && hasFeltLastCut(excess, roundTrip, now)) {
        lastCutQueueNanos = excess;
        cut(excess, roundTrip, now);
        return true;
      }
    } else if (limiting
        && queueNanos <= 2 * tolerated
        && rate < MOST_AHEAD_OF_DELIVERY * lastDeliveryRate) {
      double calm = (double) (now - lastCutNanos) / roundTrip / CAUTIOUS_ROUND_TRIPS;
      double roundTrips = Math.min(MOST_ROUND_TRIPS_PER_REPORT, (double) sinceReport / roundTrip);
      double growth = givesWay ? GROWTH_PER_ROUND_TRIP : FIRST_GROWTH_PER_ROUND_TRIP;
      double quick = rate * (1 + growth * roundTrips);
      double cautious = rate * (1 + GROWTH_PER_ROUND_TRIP * Math.min(1, calm) * roundTrips);
      rate = isFirstGrowth(roundTrip, now) ? quick : Math.clamp(safeRate, cautious, quick);
    }
    return false;
  }

  /** For how long what has been sent holds back the next. */
  long aheadNanos(long now) {
    return readyNanos - now;
  }

  boolean isBelowFirst() {
    return rate < firstRate;
  }

  /** The queue was on parts of the way that the others pace. They divide the rate. */
  void handCutsTo(List<Pacer> others, long now) {
    double share = Math.max(LEAST_BYTES_PER_SECOND, rate / others.size());
    long pause = Math.min(aheadNanos(now), LONGEST_PAUSE_NANOS);
    for (Pacer other : others) {
      if (share < other.rate) {
        other.rate = share;
        other.rateAtCut = rateAtCut / others.size();
        other.lastCutNanos = lastCutNanos;
        other.lastCutQueueNanos = lastCutQueueNanos;
      }
      other.readyNanos = now + Math.max(other.aheadNanos(now), pause);
    }
    rate = Math.max(rate, firstRate);
    readyNanos = now;
  }

  /** A queue that is already shrinking gets longer to drain. */
  private boolean hasFeltLastCut(long queueNanos, long roundTripNanos, long now) {
    return now - lastCutNanos
        > (queueNanos > lastCutQueueNanos ? 1 : 2) * (roundTripNanos + queueNanos);
  }

  /** Nothing is known of the link's limit, or the rate has left the supposed one well behind. */
  private boolean isFirstGrowth(long roundTripNanos, long now) {
    return now - lastCutNanos > 2 * CAUTIOUS_ROUND_TRIPS * roundTripNanos
        || rate > REFUTED_AT * rateAtCut;
  }

  private void cut(long excessNanos, long roundTripNanos, long now) {
    // While a queue stands, what arrives is what the link can carry.
    double carried = delivered.bytesPerSecond(now);
    limit.met(carried, now);
    // The first growth is so quick that it has gone well past the link by the time that it shows.
    boolean first = isFirstGrowth(roundTripNanos, now);
    double most = first ? rate / MOST_AHEAD_OF_DELIVERY : GENTLEST_CUT * rate;
    double byQueue = (double) roundTripNanos / (roundTripNanos + excessNanos);
    double least = rate * (first ? HARSHEST_FIRST_CUT : Math.max(HARSHEST_CUT, byQueue));
    rateAtCut =
        now - lastCutNanos < CAUTIOUS_ROUND_TRIPS / 8 * roundTripNanos
            ? Math.max(rateAtCut, rate)
            : rate;
    rate = Math.max(leastRate(now), Math.min(most, Math.max(least, carried)));
    // A lower rate alone would drain the queue only slowly.
    long pause = Math.min(excessNanos, Math.min(4 * roundTripNanos, LONGEST_PAUSE_NANOS));
    readyNanos = now + Math.max(0, aheadNanos(now)) + pause;
    lastCutNanos = now;
  }

  /** Beside much more live traffic, this is not what fills a link, and it must not starve. */
  private double leastRate(long now) {
    return Math.max(LEAST_BYTES_PER_SECOND, live.bytesPerSecond(now) / 2);
  }

  private long cost(long bytes) {
    return (long) (bytes * (SECOND / rate));
  }
}
