package org.lattice.platform;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A task with at most one deadline. Moving the deadline later, or clearing it, touches no timer, so
 * it is cheap enough to do for every keystroke.
 */
public final class Alarm {
  /** How much later than asked a rough alarm may ring. */
  public static final long ROUGH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Timers timers;
  private final Runnable task;
  private boolean set;
  private long deadline;
  private Loop.@Nullable Timer timer;
  private long timerDeadline;

  public Alarm(Timers timers, Runnable task) {
    this.timers = timers;
    this.task = task;
  }

  /** Rings after the delay, whatever was asked before. */
  public void after(long delayNanos) {
    set(timers.nanos(), delayNanos);
  }

  /** Rings after the delay, or sooner if that was asked before. */
  public void within(long delayNanos) {
    within(timers.nanos(), delayNanos);
  }

  /** As {@link #within}, but a little late. All such alarms ring together, in one wake-up. */
  public void roughlyWithin(long delayNanos) {
    long now = timers.nanos();
    within(now, delayNanos + Math.floorMod(-(now + delayNanos), ROUGH_NANOS));
  }

  public void clear() {
    set = false;
  }

  private void within(long now, long delayNanos) {
    if (!set || now + delayNanos - deadline < 0) {
      set(now, delayNanos);
    }
  }

  private void set(long now, long delayNanos) {
    set = true;
    deadline = now + delayNanos;
    if (timer == null || deadline - timerDeadline < 0) {
      arm(delayNanos);
    }
  }

  /** As {@link #clear}, and gives up the timer too. For an alarm that may not be set again. */
  public void cancel() {
    clear();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** How long after its deadline the task is running. */
  public long lateNanos() {
    return timers.nanos() - deadline;
  }

  private void arm(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timerDeadline = deadline;
    boolean rough = delayNanos > 0 && deadline % ROUGH_NANOS == 0;
    timer =
        rough
            ? timers.scheduleShared(deadline, this::ring)
            : timers.schedule(Math.max(0, delayNanos), this::ring);
  }

  private void ring() {
    timer = null;
    if (!set) {
      return;
    }
    long left = deadline - timers.nanos();
    if (left > 0) {
      arm(left);
    } else {
      set = false;
      task.run();
    }
  }
}
