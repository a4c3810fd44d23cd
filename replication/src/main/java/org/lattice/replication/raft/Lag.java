package org.lattice.replication.raft;

/**
 * Whether a follower has long been without committed entries, which the leader withholds while too
 * much is unacknowledged. The other two nodes hold those, so this never befalls two at once. It
 * ends only when the follower has them all.
 */
final class Lag {
  private boolean behind;
  private boolean lasting;
  private long sinceNanos;

  boolean isLasting() {
    return lasting;
  }

  /** For each message from the leader. */
  void observe(boolean nowBehind, long now) {
    if (!behind) {
      sinceNanos = now;
    }
    behind = nowBehind;
    lasting = behind && now - sinceNanos >= Timing.LAG;
  }
}
