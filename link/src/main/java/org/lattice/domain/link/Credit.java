package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * How many bytes a peer may have sent, as a running total. It stays ahead of what this node has
 * handled by what the node has lately handled in a few round trips. So a node that falls behind
 * holds only a short queue, and the rest waits at the sender, where it merges.
 */
final class Credit {
  /** One for each kind of traffic. */
  static final int KINDS = 3;

  /** What an offer grants. */
  static final int FIRST_BYTES = 16 << 10;

  private static final long MEMORY_NANOS = 250 * MILLI;
  private static final long SLACK_NANOS = 100 * MILLI;

  private final Windows windows;
  private final Throughput rate;
  private long handled;
  private long granted;
  private long window;
  private long borrowed;

  Credit(Windows windows, long now) {
    this.windows = windows;
    this.rate = new Throughput(MEMORY_NANOS, now);
  }

  /** Returns whether so much of the last grant is used that the next should not wait. */
  boolean handled(int bytes, long now) {
    handled += bytes;
    rate.add(bytes, now);
    return granted - handled < window * 2 / 3;
  }

  long grant(long roundTripNanos, boolean congested, long now) {
    double flowing = rate.bytesPerSecond(now) * (2 * roundTripNanos + SLACK_NANOS) / SECOND;
    window = Math.min(windows.mostBytes(borrowed), windows.idleBytes(congested) + (long) flowing);
    granted = Math.max(granted, handled + window);
    borrowed = windows.lend(borrowed, granted - handled);
    return granted;
  }

  void close() {
    borrowed = windows.lend(borrowed, 0);
  }
}
