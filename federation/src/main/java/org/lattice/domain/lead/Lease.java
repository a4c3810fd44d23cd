package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.replication.ReplicatedLog;

/**
 * Bounds how long a deposed leader can go on acting without a commit. It runs from the moment of
 * asking a sibling, so an answer that waited out a pause does not extend it.
 */
final class Lease {
  /** No lease outlasts the election of the next leader by more than this. */
  static final long NANOS = SECOND;

  private static final long RENEW_NANOS = NANOS / 3;

  private final ScopedLoop scope;
  private final ReplicatedLog log;
  private final long term;
  private long endNanos;

  Lease(ScopedLoop scope, ReplicatedLog log) {
    this.scope = scope;
    this.log = log;
    this.term = log.status().term();
    this.endNanos = scope.nanos();
  }

  boolean holds() {
    return scope.nanos() - endNanos < 0;
  }

  /** Runs a task once a sibling has confirmed that no other node has led since this call. */
  void confirm(Runnable task) {
    log.barrier(
        scope.guard(
            () -> {
              if (log.status().term() == term) {
                task.run();
              }
            }));
  }

  void keepRenewing() {
    long askedNanos = scope.nanos();
    confirm(
        () -> {
          endNanos = askedNanos + NANOS;
          scope.schedule(RENEW_NANOS, this::keepRenewing);
        });
  }
}
