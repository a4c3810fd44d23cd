package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;

/**
 * How long the slowest live packets take to get here, from any peer: a running estimate of the 99th
 * percentile. A quicker packet can wait for the difference, and hardly lengthens the tail by doing
 * so. See journal/early-packets-wait.md.
 */
final class SlowTransit {
  private static final long RISE_NANOS = 200 * MICRO;
  private static final long FALL_NANOS = RISE_NANOS / 100;

  /** After a pause of this node all that waited looks slow, and should count once. */
  private static final long RISE_GAP_NANOS = 5 * MILLI;

  /** A keystroke crosses twice, and is seldom among the slowest both times. */
  private static final long MARGIN_NANOS = 2 * MILLI;

  private long estimateNanos;
  private long risenNanos;

  SlowTransit(long now) {
    risenNanos = now;
  }

  /** Counts a packet that took so long, and returns how long it can wait. */
  long slackNanos(long transitNanos, long now) {
    if (transitNanos < estimateNanos) {
      estimateNanos -= FALL_NANOS;
    } else if (now - risenNanos >= RISE_GAP_NANOS) {
      estimateNanos += RISE_NANOS;
      risenNanos = now;
    }
    return Math.max(0, estimateNanos - MARGIN_NANOS - transitNanos);
  }
}
