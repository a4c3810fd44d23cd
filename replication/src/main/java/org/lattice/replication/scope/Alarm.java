package org.lattice.replication.scope;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/** A deadline that costs nothing to put off, because its timer is moved only when it fires. */
public final class Alarm {
  private final Scope scope;
  private final Runnable task;
  private Loop.@Nullable Timer timer;
  private long timerNanos;
  private long deadlineNanos;

  public Alarm(Scope scope, Runnable task) {
    this.scope = scope;
    this.task = task;
  }

  /** Replaces any earlier deadline. */
  public void set(long delayNanos) {
    deadlineNanos = scope.nanos() + delayNanos;
    if (timer == null || deadlineNanos - timerNanos < 0) {
      cancel();
      timerNanos = deadlineNanos;
      timer = scope.schedule(delayNanos, this::fire);
    }
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** How long after its deadline the task is running. */
  public long lateNanos() {
    return scope.nanos() - deadlineNanos;
  }

  private void fire() {
    timer = null;
    long lateNanos = lateNanos();
    if (lateNanos >= 0) {
      task.run();
    } else {
      set(-lateNanos);
    }
  }
}
