package org.lattice.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long a follower waits for its leader. A steady leader is missed soon. One that is new, or has
 * lately kept it waiting, is given longer.
 */
final class Patience {
  private static final long PERIOD_NANOS = SECONDS.toNanos(5);

  private long heardNanos;
  private long periodStartNanos;
  private long longestBefore;
  private long longestNow;

  Patience(long now) {
    heardNanos = now;
    periodStartNanos = now;
  }

  /** The leader has been heard. Returns the silence from now that would be suspicious. */
  long heard(long now, boolean warm) {
    if (now - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = now;
      longestBefore = longestNow;
      longestNow = 0;
    }
    longestNow = Math.max(longestNow, now - heardNanos);
    heardNanos = now;
    long longest = Math.max(longestBefore, longestNow);
    long least = warm ? Timing.LEAST_SUSPICION : Timing.SUSPICION;
    return Math.clamp(longest * 5 / 2, least, Timing.SUSPICION);
  }
}
