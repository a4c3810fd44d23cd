package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.platform.Load;
import org.lattice.platform.Loop;

/**
 * When texts may be indexed. A backlog costs nothing until a search meets it, whereas indexing
 * takes caches and cores from keystrokes at any priority. So beside live work it gets a hundredth
 * of the time, unless someone is missing it. See journal/indexing-that-gives-way.md.
 */
final class IndexPace {
  private static final double IDLE_SHARE = 0.05;
  private static final double BUSY_SHARE = 0.3;

  /** A job is followed by a rest so many times as long. */
  private static final int REST = 100;

  private static final int REST_WHEN_MISSED = 3;
  private static final long LONGEST_REST_NANOS = 120 * SECOND;

  /** Reading so many conversations adds about 20 ms to a search. */
  private static final int MOST_UNMISSED = 128;

  private static final long MISSED_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Load load;
  private long jobNanos;
  private long jobEndNanos;
  private long missedUntilNanos;

  IndexPace(Loop loop, Load load) {
    this.loop = loop;
    this.load = load;
    this.jobEndNanos = loop.nanos();
    this.missedUntilNanos = jobEndNanos;
  }

  /** A listing or a search had to do without the index for so many conversations. */
  void lacked(int conversations) {
    if (conversations > MOST_UNMISSED) {
      missedUntilNanos = loop.nanos() + MISSED_NANOS;
    }
  }

  void workedSince(long startNanos) {
    jobEndNanos = loop.nanos();
    jobNanos = jobEndNanos - startNanos;
  }

  boolean givesWay() {
    return loop.nanos() - missedUntilNanos >= 0 && load.share() > IDLE_SHARE;
  }

  /** How much of the rest is left, as things stand now. */
  long restNanos() {
    int times = givesWay() ? REST : load.share() > BUSY_SHARE ? REST_WHEN_MISSED : 0;
    return Math.max(0, jobEndNanos + Math.min(LONGEST_REST_NANOS, times * jobNanos) - loop.nanos());
  }
}
