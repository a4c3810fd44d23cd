package org.lattice.domain.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.lattice.platform.Loop;

/**
 * A monotonic clock that also counts the time for which the machine was suspended. Only the wall
 * clock shows that, by a jump ahead. One that is merely set ahead ends a lease early, which is
 * safe.
 */
final class LeaseClock {
  /** Less may be the time between reading the two clocks. */
  private static final long LEAST_JUMP_MILLIS = 500;

  /** How far the wall clock was ahead of the monotonic one, and all its jumps until then. */
  private record Mark(long aheadMillis, long jumpedNanos) {}

  private volatile Mark mark;

  LeaseClock(Loop loop) {
    mark = new Mark(aheadMillis(loop), 0);
  }

  /** On any loop of the machine. */
  long nanos(Loop loop) {
    long wallMillis = loop.wallMillis();
    long nanos = loop.nanos();
    return nanos + jumpedNanos(wallMillis - NANOSECONDS.toMillis(nanos));
  }

  /** Often, and on one loop, so that a jump back hides no later one ahead. */
  void settle(Loop loop) {
    long ahead = aheadMillis(loop);
    mark = new Mark(ahead, jumpedNanos(ahead));
  }

  private long jumpedNanos(long aheadMillis) {
    Mark last = mark;
    long jump = aheadMillis - last.aheadMillis();
    return last.jumpedNanos() + (jump < LEAST_JUMP_MILLIS ? 0 : MILLISECONDS.toNanos(jump));
  }

  private static long aheadMillis(Loop loop) {
    return loop.wallMillis() - NANOSECONDS.toMillis(loop.nanos());
  }
}
