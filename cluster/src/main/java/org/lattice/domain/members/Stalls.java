package org.lattice.domain.members;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import org.lattice.platform.Loop;

/**
 * Measures how much of the time a loop is kept from running. That is its timers' lateness, less the
 * processor time that it has had, so a loop that is only busy has none.
 */
final class Stalls {
  private static final long WINDOW_NANOS = 5 * SECOND;
  private static final long LEAST_NANOS = 40 * MILLI;

  /**
   * Of time without the processor to time with it. A busy loop that shares a core with its node's
   * other threads would wait as much at any other node.
   */
  private static final int LEAST_RATIO = 3;

  /** No more of one counts, so that a single pause is not taken for a slow machine. */
  private static final long MOST_NANOS = 500 * MILLI;

  /** Not a multiple of the 100 ms in which Linux hands out a quota. */
  private static final long CALM_TICK_NANOS = 130 * MILLI;

  private static final long TICK_NANOS = 20 * MILLI;

  private final Loop loop;
  private final Runnable measured;
  private final Deque<Stall> recent = new ArrayDeque<>();

  /**
   * What stalls lasted beyond their count. The window leaves it out, or few long ones would fit.
   */
  private long uncountedNanos;

  private record Stall(long endNanos, long lostNanos) {}

  Stalls(Loop loop, Runnable measured) {
    this.loop = loop;
    this.measured = measured;
  }

  void keepMeasuring() {
    long delay = recent.isEmpty() ? CALM_TICK_NANOS : TICK_NANOS;
    long dueNanos = loop.nanos() + delay;
    long ranNanos = loop.processorNanos();
    loop.schedule(
        delay,
        () -> {
          long had = loop.processorNanos() - ranNanos;
          long lost = loop.nanos() - dueNanos - had;
          uncountedNanos += Math.max(0, lost - MOST_NANOS);
          long now = loop.nanos() - uncountedNanos;
          if (lost >= LEAST_NANOS && delay + lost >= LEAST_RATIO * had) {
            recent.add(new Stall(now, Math.min(lost, MOST_NANOS)));
          }
          recent.removeIf(stall -> now - stall.endNanos() > WINDOW_NANOS);
          keepMeasuring();
          measured.run();
        });
  }

  /** Of the last few seconds, from 0 to 1. */
  double share() {
    return Math.min(1, recent.stream().mapToLong(Stall::lostNanos).sum() / (double) WINDOW_NANOS);
  }
}
