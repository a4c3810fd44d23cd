package org.lattice.platform;

/** Monotonic time, and tasks that wait for it. */
public interface Timers {
  /** From an arbitrary origin. */
  long nanos();

  Loop.Timer schedule(long delayNanos, Runnable task);

  /** For a time at which many tasks may be due. They can then share one timer. */
  default Loop.Timer scheduleShared(long dueNanos, Runnable task) {
    return schedule(Math.max(0, dueNanos - nanos()), task);
  }
}
