package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.protocol.Protocols;

/**
 * The gathering time that {@link Pressure} asks for. A stall's queue drains by itself, so it rises
 * only for one that lasts. It falls quickly, except below a level at which a queue has lately come
 * back.
 */
final class GatherLevel {
  private static final long STANDING_NANOS = 50 * MILLI;

  /**
   * Gathering delays typists by more than this, so a shorter queue is no reason to begin. Credit
   * keeps the queue of an overloaded node near 200 ms, which must be.
   */
  private static final long FIRST_STANDING_NANOS = 100 * MILLI;

  /** A queue lasts once it has stood for this much longer than it has been gone. */
  private static final long LASTING_NANOS = 300 * MILLI;

  /** One longer gap between samples is itself a stall. Several in a row are a slow loop. */
  private static final long LONGEST_SAMPLE_NANOS = 50 * MILLI;

  /** Gathering takes about this long to thin out what arrives. */
  private static final long FELT_NANOS = 300 * MILLI;

  /** A queue that is back within this time has the same cause. */
  private static final long RELAPSE_NANOS = 4 * SECOND;

  private static final int QUICK_FALL_FRACTION = 16;
  private static final double IDLE_SHARE = 0.5;
  private static final double EASY_SHARE = 0.65;
  private static final double FULL_SHARE = 0.85;

  private int millis;
  private int neededMillis;
  private long sampledNanos;
  private long lastGapNanos;
  private long lastedNanos;
  private long stoodNanos;
  private long doubledNanos;
  private long excusedNanos;

  GatherLevel(long now) {
    this.sampledNanos = now;
    this.excusedNanos = now;
    this.stoodNanos = now - RELAPSE_NANOS;
  }

  int millis() {
    return millis;
  }

  /** Queues in the next seconds have a cause that passes, and say nothing of the level needed. */
  void excuse(long now) {
    excusedNanos = now + RELAPSE_NANOS;
  }

  /**
   * @param queueNanos the wait that two samples in a row have shown
   * @param share how busy the loop is
   */
  void sample(long queueNanos, double share, long now) {
    boolean calm = millis == 0 && now - stoodNanos >= RELAPSE_NANOS;
    boolean stands = queueNanos >= (calm ? FIRST_STANDING_NANOS : STANDING_NANOS);
    long passed = Math.min(now - sampledNanos, Math.max(LONGEST_SAMPLE_NANOS, lastGapNanos));
    lastGapNanos = stands ? now - sampledNanos : 0;
    sampledNanos = now;
    lastedNanos = Math.clamp(lastedNanos + (stands ? passed : -passed), 0, 2 * LASTING_NANOS);
    if (stands && lastedNanos >= LASTING_NANOS) {
      rise(queueNanos, now);
    } else if (!stands) {
      int step = share < IDLE_SHARE ? 25 : share < EASY_SHARE ? 8 : share < FULL_SHARE ? 3 : 1;
      int quick = millis > neededMillis ? 2 + (millis - neededMillis) / QUICK_FALL_FRACTION : 0;
      millis = Math.max(0, millis - Math.max(step, quick));
      neededMillis = Math.min(neededMillis, millis);
    }
  }

  private void rise(long queueNanos, long now) {
    long calm = now - stoodNanos;
    stoodNanos = now;
    if (calm >= FELT_NANOS) {
      neededMillis = calm < RELAPSE_NANOS ? bounded(2L * millis + STANDING_NANOS / MILLI) : 0;
      doubledNanos = now;
    } else if (now - doubledNanos >= FELT_NANOS) {
      neededMillis = millis;
      millis = bounded(2L * millis);
      doubledNanos = now;
    }
    millis = Math.max(Math.max(millis, neededMillis), bounded(2 * queueNanos / MILLI));
    neededMillis = now - excusedNanos < 0 ? 0 : neededMillis;
  }

  private static int bounded(long millis) {
    return Math.clamp(millis, 0, Protocols.LONGEST_GATHER_MILLIS);
  }
}
