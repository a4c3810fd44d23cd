package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * Notices that live frames alone overfill the way from a peer. Their extra copies are then the
 * cause of the delay, and the losses of a full queue would only ask for more of them.
 */
final class Congestion {
  /** Well above what bulk may queue, and less than the retry that a single copy risks. */
  private static final long QUEUE_NANOS = 40 * MILLI;

  // Jitter and stalls delay some frames. A queue delays every one, for at least this long.
  private static final long LASTING_NANOS = SECOND;

  /**
   * A stall begins with a leap, and a queue grows. One that is seen to grow long is believed
   * sooner.
   */
  private static final long GROWN_NANOS = 200 * MILLI;

  private static final int LASTING_FRAMES = 16;
  private static final int STANDING_FRAMES = 3;

  /** A step in the delay that then stays level for this long is a longer path. */
  private static final long PATH_NANOS = 4 * SECOND;

  /** The least delay rises by this fraction of the time, since clocks drift. */
  private static final int CREEP = 1000;

  private static final long SHORTEST_HOLD_NANOS = 5 * SECOND;
  private static final long LONGEST_HOLD_NANOS = 160 * SECOND;

  private boolean heard;
  private long leastNanos;
  private long heardNanos;
  private long queuedSinceNanos;
  private long firstQueuedNanos;
  private int queuedFrames;
  private long lastDelayNanos;
  private boolean grew;
  private long holdNanos = SHORTEST_HOLD_NANOS;
  private long heldUntilNanos;

  Congestion(long now) {
    heldUntilNanos = now - LONGEST_HOLD_NANOS;
  }

  /** It stays so for a while after the queue has gone, and longer each time that it returns. */
  boolean isCongested(long now) {
    return heldUntilNanos - now > 0;
  }

  /** Whether it is congested, and the queue still stands. */
  boolean isFull(long now) {
    return isCongested(now) && queuedFrames >= STANDING_FRAMES;
  }

  /** Delays now count from another origin. */
  void newSession() {
    heard = false;
  }

  /** A frame's one-way delay, counted from any fixed origin. */
  void received(long delayNanos, long now) {
    leastNanos = heard ? Math.min(delayNanos, leastNanos + (now - heardNanos) / CREEP) : delayNanos;
    heard = true;
    heardNanos = now;
    boolean leapt = delayNanos - lastDelayNanos > 2 * QUEUE_NANOS;
    lastDelayNanos = delayNanos;
    grew &= !leapt;
    boolean sure = grew && delayNanos - leastNanos > 3 * QUEUE_NANOS;
    if (delayNanos - leastNanos < QUEUE_NANOS) {
      queuedFrames = 0;
    } else if (queuedFrames++ == 0) {
      queuedSinceNanos = now;
      firstQueuedNanos = delayNanos;
      grew = !leapt;
    } else if (now - queuedSinceNanos >= PATH_NANOS
        && delayNanos - firstQueuedNanos < QUEUE_NANOS / 4) {
      leastNanos = delayNanos;
    } else if (queuedFrames >= LASTING_FRAMES / (sure ? 2 : 1)
        && now - queuedSinceNanos >= (sure ? GROWN_NANOS : LASTING_NANOS)) {
      hold(now);
    }
  }

  private void hold(long now) {
    if (!isCongested(now)) {
      boolean returned = now - heldUntilNanos < LONGEST_HOLD_NANOS;
      holdNanos = returned ? Math.min(2 * holdNanos, LONGEST_HOLD_NANOS) : SHORTEST_HOLD_NANOS;
    }
    heldUntilNanos = now + holdNanos;
  }
}
