package org.lattice.load.imitation;

import java.time.Duration;
import org.lattice.platform.Loop;

/** As the page's backoff.ts: gaps that double while something goes on. */
final class Backoff {
  /** The first gap, and the longest. */
  record Gaps(Duration first, Duration longest) {}

  private final Loop loop;
  private final Gaps gaps;
  private long gapNanos;
  private long usedNanos;

  Backoff(Loop loop, Gaps gaps) {
    this.loop = loop;
    this.gaps = gaps;
  }

  /** It happens now. Returns how long to leave before the next time. */
  long next() {
    long longest = gaps.longest().toNanos();
    boolean fresh = gapNanos == 0 || loop.nanos() - usedNanos > 2 * longest;
    gapNanos = fresh ? gaps.first().toNanos() : Math.min(2 * gapNanos, longest);
    usedNanos = loop.nanos();
    return gapNanos;
  }
}
