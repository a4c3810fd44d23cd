package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MILLI;

import org.lattice.protocol.Protocols;

/**
 * The gathering time that {@link Pressure} asks for: the queue that stands now, and a memory of
 * what it took to shorten earlier ones. The memory grows only while live work fills the loop, since
 * gathering cures nothing else, and goes as soon as the loop has room. See
 * journal/gathering-in-proportion.md.
 */
final class GatherLevel {
  private static final long LONGEST_NANOS = Protocols.LONGEST_GATHER_MILLIS * MILLI;

  /** A person's keys are about this far apart, so a shorter time delays them and joins none. */
  static final long SHORTEST_NANOS = 200 * MILLI;

  /** A full loop may keep such a queue. It costs less than the shortest gathering. */
  private static final long BEARABLE_NANOS = 100 * MILLI;

  /** The same once typists gather anyway. */
  private static final long AIMED_NANOS = 50 * MILLI;

  /** One longer gap between samples is itself a stall. Several in a row are a slow loop. */
  private static final long LONGEST_SAMPLE_NANOS = 50 * MILLI;

  /** Of the queue's excess, each second. Typists answer half a second late, so more would swing. */
  private static final double REMEMBERED = 1.5;

  /** Of the time by which the loop is short of full. */
  private static final double FORGOTTEN = 3;

  /** The most that a full loop forgets in a second. Its peers may hold a queue back, for credit. */
  private static final double PROBING = 0.02;

  private static final double FULL_SHARE = 0.85;

  private int millis;
  private long standingNanos;
  private long memoryNanos;
  private long sampledNanos;
  private long lastGapNanos;

  GatherLevel(long now) {
    this.sampledNanos = now;
  }

  int millis() {
    return millis;
  }

  /**
   * @param share how busy the loop is with what typing causes
   */
  void sample(long queueNanos, double share, long now) {
    long passed = Math.min(now - sampledNanos, Math.max(LONGEST_SAMPLE_NANOS, lastGapNanos));
    lastGapNanos = queueNanos >= AIMED_NANOS ? now - sampledNanos : 0;
    sampledNanos = now;
    // Overload ages a queue no faster than the clock. One that leaps is a stall's, and drains.
    standingNanos =
        Math.min(queueNanos, Math.min(standingNanos + passed, LONGEST_NANOS + SHORTEST_NANOS));
    double excess = (standingNanos - (millis > 0 ? AIMED_NANOS : BEARABLE_NANOS)) / 1e9;
    boolean full = share >= FULL_SHARE;
    double growth =
        full
            ? Math.max(REMEMBERED * excess, -PROBING)
            : REMEMBERED * Math.min(excess, 0) - FORGOTTEN * (FULL_SHARE - share);
    memoryNanos = Math.clamp(memoryNanos + (long) (growth * passed), 0, LONGEST_NANOS);
    // On a loop with room, a short wait is for a disk or a sibling, and fewer deltas wait as long.
    long curable = Math.max(0, standingNanos - (full ? 0 : SHORTEST_NANOS));
    long nanos = Math.min(curable + memoryNanos, LONGEST_NANOS);
    millis = nanos < SHORTEST_NANOS ? 0 : (int) (nanos / MILLI);
  }
}
