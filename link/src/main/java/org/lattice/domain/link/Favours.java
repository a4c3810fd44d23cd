package org.lattice.domain.link;

import org.lattice.domain.schedule.Allowance;

/** What {@link PeerChannel#grants} counts against. */
public final class Favours {
  private static final int PER_SECOND = 200;
  private static final int AT_ONCE = 512;

  private Favours() {}

  public static Allowance forPeer(long nowNanos) {
    return new Allowance(PER_SECOND, AT_ONCE, nowNanos);
  }
}
