package org.lattice.domain.ledger;

import static java.util.concurrent.TimeUnit.HOURS;

import org.lattice.platform.Load;
import org.lattice.platform.Loop;

/**
 * Loose history costs only disk, so packing leaves the day's peak to keystrokes, unless no quiet
 * time comes. See journal/indexing-that-gives-way.md.
 */
final class PackPace {
  private static final double BUSY_SHARE = 0.05;
  private static final long LONGEST_PEAK_NANOS = HOURS.toNanos(2);
  private static final int REST_WHEN_OVERDUE = 7;

  private final Loop loop;
  private final Load load;
  private boolean behind;
  private long behindSinceNanos;

  PackPace(Loop loop, Load load) {
    this.loop = loop;
    this.load = load;
  }

  void caughtUp() {
    behind = false;
  }

  /** Asked before each job. Even one in ten seconds shows in the p99 of a full machine. */
  boolean mayWork() {
    behindSinceNanos = behind ? behindSinceNanos : loop.nanos();
    behind = true;
    return !isBusy() || loop.nanos() - behindSinceNanos > LONGEST_PEAK_NANOS;
  }

  long restAfter(long jobNanos) {
    return isBusy() ? jobNanos * REST_WHEN_OVERDUE : jobNanos;
  }

  private boolean isBusy() {
    return load.share() > BUSY_SHARE;
  }
}
