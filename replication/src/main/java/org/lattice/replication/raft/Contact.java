package org.lattice.replication.raft;

import org.lattice.platform.Alarm;
import org.lattice.replication.scope.Scope;

/**
 * Whether a sibling has been heard from lately. The silence is counted in steps, so a short freeze
 * of this node is one step: the siblings may have been frozen too, or their messages be unread.
 */
final class Contact {
  private static final int STEPS = 5;

  private final Scope scope;
  private final Runnable lost;
  private final Alarm step;
  private int stepsLeft;
  private long renewedNanos;

  Contact(Scope scope, Runnable lost) {
    this.scope = scope;
    this.lost = lost;
    step = new Alarm(scope, this::step);
  }

  boolean holds() {
    return stepsLeft > 0 && scope.nanos() - renewedNanos < Timing.LONGEST_FREEZE;
  }

  void renew() {
    stepsLeft = STEPS;
    renewedNanos = scope.nanos();
    step.after(Timing.CONTACT / STEPS);
  }

  private void step() {
    stepsLeft--;
    if (holds()) {
      step.after(Timing.CONTACT / STEPS);
    } else {
      lost.run();
    }
  }
}
