package org.lattice.relay.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/** A first-in, first-out queue for each domain, all draining at the same rate. */
final class RateLimit {
  static final long DROPPED = Long.MIN_VALUE;
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);
  private static final int FIRST_SWEEP_SIZE = 1024;

  private final Map<String, Long> busyUntilNanos = new HashMap<>();
  private int sweepSize = FIRST_SWEEP_SIZE;

  /** Returns when the parcel's last byte is through, or {@link #DROPPED}. */
  long pass(String domain, Parcel parcel, long atNanos, double mbitS) {
    if (Double.isInfinite(mbitS)) {
      return atNanos;
    }
    long start = Math.max(atNanos, busyUntilNanos.getOrDefault(domain, Long.MIN_VALUE));
    if (start - atNanos > MAX_WAIT_NANOS) {
      return DROPPED;
    }
    long end = start + (long) Math.ceil(parcel.frame().length * 8_000.0 / mbitS);
    busyUntilNanos.put(domain, end);
    if (busyUntilNanos.size() > sweepSize) {
      busyUntilNanos.values().removeIf(until -> until < atNanos);
      sweepSize = Math.max(FIRST_SWEEP_SIZE, 2 * busyUntilNanos.size());
    }
    return end;
  }
}
