package org.lattice.relay;

/**
 * Converts times on another shard's monotonic clock to ours, never to an earlier moment than they
 * mean. A reading reaches us some time after it was taken, so the smallest gap between the two
 * clocks is the best estimate. Time that a batch loses in queues is then not added to its delay.
 */
final class PeerClock {
  /** The estimate grows by one part in this many, which outruns the drift of ordinary clocks. */
  private static final long DRIFT = 2_000;

  private long gapNanos;
  private long measuredAtNanos;
  private boolean known;

  void observe(long theirNanos, long ourNanos) {
    long gap = ourNanos - theirNanos;
    long aged = gapNanos + (ourNanos - measuredAtNanos) / DRIFT;
    if (!known || gap - aged < 0) {
      gapNanos = gap;
      measuredAtNanos = ourNanos;
      known = true;
    }
  }

  boolean isKnown() {
    return known;
  }

  long toOurs(long theirNanos, long ourNowNanos) {
    return theirNanos + gapNanos + (ourNowNanos - measuredAtNanos) / DRIFT;
  }
}
