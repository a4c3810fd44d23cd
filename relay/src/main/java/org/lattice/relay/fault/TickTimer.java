package org.lattice.relay.fault;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/** Runs a task at the earliest time asked for, but never twice within one tick. */
public final class TickTimer {
  private final Loop loop;
  private final long tickNanos;
  private final Runnable task;
  private Loop.@Nullable Timer timer;
  private long ringsAtNanos;
  private long quietUntilNanos = Long.MIN_VALUE;

  public TickTimer(Loop loop, long tickNanos, Runnable task) {
    this.loop = loop;
    this.tickNanos = tickNanos;
    this.task = task;
  }

  public void ringAt(long wantedNanos) {
    long atNanos = Math.max(wantedNanos, quietUntilNanos);
    if (timer != null) {
      if (ringsAtNanos <= atNanos) {
        return;
      }
      timer.cancel();
    }
    ringsAtNanos = atNanos;
    timer = loop.schedule(Math.max(0, atNanos - loop.nanos()), this::ring);
  }

  private void ring() {
    timer = null;
    quietUntilNanos = loop.nanos() + tickNanos;
    task.run();
  }
}
