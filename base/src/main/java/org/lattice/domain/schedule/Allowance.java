package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.SECOND;

/** A rate limit that lets a burst through: a token bucket. */
public final class Allowance {
  private final double perSecond;
  private final double burst;
  private double left;
  private long updatedNanos;

  public Allowance(double perSecond, double burst, long nowNanos) {
    this.perSecond = perSecond;
    this.burst = burst;
    this.left = burst;
    this.updatedNanos = nowNanos;
  }

  /** Takes the amount, if that much is left. */
  public boolean take(double amount, long nowNanos) {
    left = Math.min(burst, left + perSecond * (nowNanos - updatedNanos) / SECOND);
    updatedNanos = nowNanos;
    if (left < amount) {
      return false;
    }
    left -= amount;
    return true;
  }
}
