package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import org.lattice.platform.Load;
import org.lattice.platform.Loop;

/**
 * A busy loop writes and reads its frames late, which says nothing about the link. Each end takes
 * its own part out of a delay that is reported.
 */
final class LoopLateness {
  /** The wait at a loop that is half busy. As at any server, it grows with busy over idle time. */
  private static final long HALF_BUSY_NANOS = 3 * MILLI;

  private static final long LONGEST_NANOS = 75 * MILLI;

  /** From here on, some turns take as long as the queue that {@link Congestion} looks for. */
  private static final double LATE_SHARE = 0.8;

  private final Load load;

  LoopLateness(Loop loop) {
    this.load = new Load(loop);
  }

  boolean isGreat() {
    return load.share() >= LATE_SHARE;
  }

  long without(long delayNanos) {
    double busy = load.share();
    long late = (long) Math.min(LONGEST_NANOS, HALF_BUSY_NANOS * busy / (1 - busy));
    return Math.max(0, delayNanos - late);
  }
}
