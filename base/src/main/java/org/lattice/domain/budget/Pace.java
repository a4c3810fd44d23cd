package org.lattice.domain.budget;

import org.lattice.domain.schedule.Allowance;

/** How fast one account may submit to a node's shards. Any thread may use it. */
public final class Pace {
  /** For so many, it is remembered. */
  public static final int MOST_ACCOUNTS = 65_536;

  private static final int BYTES_PER_SECOND = 32 << 20;

  /** Every node stores each byte several times over, on the disks that keystrokes wait for. */
  private static final int PASTED_BYTES_PER_SECOND = 4 << 20;

  private static final int PASTED_BURST_BYTES = 64 << 20;
  private static final int TYPED_DELTA_BYTES = 512;

  private final Allowance all;
  private final Allowance pasted;

  Pace(long nowNanos) {
    all = new Allowance(BYTES_PER_SECOND, 2.0 * BYTES_PER_SECOND, nowNanos);
    pasted = new Allowance(PASTED_BYTES_PER_SECOND, PASTED_BURST_BYTES, nowNanos);
  }

  /** Whether a delta of that size, and that weight in memory, may pass now. If so, it counts. */
  public synchronized boolean take(int size, long weight, long nowNanos) {
    return (size <= TYPED_DELTA_BYTES || pasted.take(size, nowNanos))
        && all.take((double) weight, nowNanos);
  }
}
