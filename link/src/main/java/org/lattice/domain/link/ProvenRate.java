package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

/** The most that a link has carried without a queue, in this period or the last. */
final class ProvenRate {
  private static final long PERIOD_NANOS = 3 * SECOND;

  private double before;
  private double present;
  private long periodNanos;

  ProvenRate(long now) {
    this.periodNanos = now;
  }

  void carried(double bytesPerSecond, long now) {
    if (now - periodNanos > PERIOD_NANOS) {
      before = now - periodNanos > 2 * PERIOD_NANOS ? 0 : present;
      present = 0;
      periodNanos = now;
    }
    present = Math.max(present, bytesPerSecond);
  }

  double bytesPerSecond() {
    return Math.max(before, present);
  }
}
