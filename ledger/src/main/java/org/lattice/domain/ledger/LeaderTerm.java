package org.lattice.domain.ledger;

import org.lattice.domain.budget.Commons;
import org.lattice.platform.Loop;

/**
 * One term as leader: a loop that stops when the term ends, the ledger, and the way to change it.
 */
public record LeaderTerm(Loop loop, Ledger ledger, Rounds rounds) {
  /**
   * This leader's stake in a buffer that the node has once, and that is smaller on a small heap.
   */
  public Commons.Stake buffer(String use, long usualBytes) {
    return ledger.cache().commons().join(use, ledger.cache().budget().buffer(usualBytes), loop);
  }
}
