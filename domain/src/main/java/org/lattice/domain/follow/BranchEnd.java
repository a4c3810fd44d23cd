package org.lattice.domain.follow;

import org.lattice.document.Entry;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.Segment;

/**
 * How one of two branches of our own history ends: when its last entry was made, as far as that is
 * known, and whether its head has our hallmark.
 */
record BranchEnd(long earliestMillis, long latestMillis, boolean hallmarked) {
  /** A key time is at most this far ahead of the true one. */
  private static final long KEY_AHEAD_MILLIS = 2 * HostClock.KEY_STEP_MILLIS;

  static BranchEnd of(Segment last, Hallmarks hallmarks) {
    Entry entry = last.versions().getLast().entry();
    long shown = entry.timeMillis();
    long key = entry.keyTimeMillis();
    boolean sure = key == shown || HostClock.isBelieved(shown, key);
    return new BranchEnd(
        sure ? shown : Math.min(shown, key - KEY_AHEAD_MILLIS),
        Math.max(shown, key),
        hallmarks.isOn(last));
  }

  /**
   * Whether this is surely what the domain had after the other. Only heads from after a restore
   * have hallmarks, so one that has goes before one that has not, unless their times deny it.
   *
   * @param backedUp whether this is all from the backup, and so no thief's
   */
  boolean supersedes(BranchEnd other, boolean backedUp) {
    if (hallmarked != other.hallmarked) {
      return hallmarked && !other.isAfter(this);
    }
    return (hallmarked || backedUp) && isAfter(other);
  }

  private boolean isAfter(BranchEnd other) {
    return earliestMillis > other.latestMillis;
  }
}
