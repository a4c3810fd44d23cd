package org.lattice.domain.budget;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.Allowance;

/** Paces how fast one connection begins to use conversations. */
public final class Starts {
  public static final String TOO_FAST = "the client opens conversations too fast";

  private static final int PER_SECOND = 10_000;

  private @Nullable Allowance allowance;

  /** Whether it may begin another now. If so, that counts. */
  public boolean take(long nowNanos) {
    if (allowance == null) {
      allowance = new Allowance(PER_SECOND, 2 * PER_SECOND, nowNanos);
    }
    return allowance.take(1, nowNanos);
  }
}
