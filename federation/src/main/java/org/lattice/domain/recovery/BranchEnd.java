package org.lattice.domain.recovery;

import org.jspecify.annotations.Nullable;
import org.lattice.document.Entry;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.Segment;

/**
 * How one of two branches of our own history ends: when its last entry was made, as far as that is
 * known, and its head's hallmark.
 */
record BranchEnd(long earliestMillis, long latestMillis, Hallmarks.@Nullable Mark mark) {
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
        hallmarks.of(last));
  }

  /**
   * Whether this is surely what the domain had after the other. Any clock may have been wrong, so
   * times never choose. Only heads from after a restore have marks, so one of our own goes before
   * one without, unless their times deny it, or an earlier release may have been restored since.
   */
  boolean supersedes(BranchEnd other, Hallmarks hallmarks) {
    // A recovered head keeps its old mark, which does not show that the operator has chosen it
    // since.
    if (mark == null
        || (hallmarks.mayHaveBeenJudged(mark) && hallmarks.mayHaveBeenJudged(other.mark))) {
      return false;
    }
    return other.mark == null
        ? mark.own() && !hallmarks.wasUpgraded() && other.earliestMillis <= latestMillis
        : hallmarks.isLater(mark, other.mark);
  }
}
