package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * For how long the rate at which a pace met a queue is taken for the link's limit. A stall can pass
 * for a queue, so that is only a moment, until the next queue comes at a like rate.
 */
final class KnownLimit {
  private static final long FIRST_NANOS = 2 * SECOND;
  private static final long CONFIRMED_NANOS = 32 * SECOND;
  private static final double LIKE_FACTOR = 1.5;

  private double bytesPerSecond;
  private long sinceNanos;
  private long lastsNanos;

  KnownLimit(long now) {
    this.sinceNanos = now;
  }

  boolean holds(long now) {
    return now - sinceNanos < lastsNanos;
  }

  /** A queue has shown while the link carried this much. */
  void met(double carried, long now) {
    if (!holds(now)) {
      boolean like =
          carried < LIKE_FACTOR * bytesPerSecond && bytesPerSecond < LIKE_FACTOR * carried;
      lastsNanos = like ? CONFIRMED_NANOS : FIRST_NANOS;
      bytesPerSecond = carried;
      sinceNanos = now;
    }
  }
}
