package org.lattice.domain.session;

import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.replication.ReplicatedLog;

/**
 * What the work for clients runs on: this node's committed state, and its way to the leader.
 *
 * @param background for long work that someone is waiting for
 */
public record SessionParts(
    ScopedLoop loop,
    Ledger ledger,
    ReplicatedLog log,
    Leadership leadership,
    BackgroundWork background) {
  /** Runs a task once this node has applied the domain's latest commit. */
  void barrier(Runnable task) {
    log.barrier(loop.guard(task));
  }
}
