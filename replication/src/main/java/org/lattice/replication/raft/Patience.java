package org.lattice.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.lattice.replication.proto.ReplicationProto.Append;

/**
 * How long a follower waits for its leader. A steady leader is missed soon. One that is new, or has
 * lately kept it waiting, is given longer.
 */
final class Patience {
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  private long heardNanos;
  private long periodStartNanos;
  private long longestBefore;
  private long longestNow;

  Patience(long now) {
    heardNanos = now;
    periodStartNanos = now;
  }

  /** The leader has been heard. Returns the silence from now that would be suspicious. */
  long heard(long now, Append append) {
    if (now - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = now;
      longestBefore = longestNow;
      longestNow = 0;
    }
    longestNow = Math.max(longestNow, now - heardNanos);
    heardNanos = now;
    long longest = Math.max(longestBefore, longestNow);
    return Math.clamp(3 * longest, least(append), Timing.SUSPICION);
  }

  /** What the leader gets from a follower that it has never kept waiting. */
  static long least(Append append) {
    if (!append.getWarm()) {
      return Timing.SUSPICION;
    }
    return append.getBrisk() ? Timing.BUSY_SUSPICION : Timing.LEAST_SUSPICION;
  }
}
