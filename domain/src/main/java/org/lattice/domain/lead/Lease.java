package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.domain.schedule.Scope;
import org.lattice.replication.ReplicatedLog;

/**
 * Bounds how long a deposed leader can go on acting without a commit. It runs from the moment of
 * asking a sibling, so an answer that waited out a pause does not extend it.
 */
final class Lease {
  /** No lease outlasts the election of the next leader by more than this. */
  static final long NANOS = SECOND;

  private static final long RENEW_NANOS = NANOS / 3;

  private final Scope scope;
  private final ReplicatedLog log;
  private long endNanos;

  Lease(Scope scope, ReplicatedLog log) {
    this.scope = scope;
    this.log = log;
    this.endNanos = scope.nanos();
  }

  boolean holds() {
    return scope.nanos() - endNanos < 0;
  }

  void keepRenewing(long term) {
    long askedNanos = scope.nanos();
    log.barrier(
        scope.guard(
            () -> {
              if (log.status().term() == term) {
                endNanos = askedNanos + NANOS;
                scope.schedule(RENEW_NANOS, () -> keepRenewing(term));
              }
            }));
  }
}
