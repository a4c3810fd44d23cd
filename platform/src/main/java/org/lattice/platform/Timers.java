package org.lattice.platform;

/** Monotonic time, and tasks that wait for it. */
public interface Timers {
  /** From an arbitrary origin. */
  long nanos();

  Loop.Timer schedule(long delayNanos, Runnable task);
}
