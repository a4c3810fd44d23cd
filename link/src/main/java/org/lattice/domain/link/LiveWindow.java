package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.Executor;

/**
 * How many live bytes may be under way, once the peer says that a queue stands on the link. They
 * are not paced, so nothing else bounds that queue. What must wait is joined at the sender, where
 * it shrinks. See journal/a-full-link.md.
 */
final class LiveWindow {
  /** The queue that it allows for, besides a packet. */
  private static final long QUEUE_NANOS = 30 * MILLI;

  private static final long MEMORY_NANOS = 500 * MILLI;
  private static final int LEAST_BYTES = 512;

  /** Once the queue has gone, the window gains this much, until it has no bound. */
  private static final int BYTES_PER_SECOND = 4 << 10;

  private static final long OPEN_NANOS = MILLI;
  private static final long BOUND_NANOS = 5 * SECOND;

  private final Delays delays;
  private final Executor atEndOfTurn;
  private final Throughput arrived;
  private long fullNanos;
  private long openNanos;
  private boolean openThisTurn;

  LiveWindow(Delays delays, Executor atEndOfTurn, long now) {
    this.atEndOfTurn = atEndOfTurn;
    this.delays = delays;
    this.arrived = new Throughput(MEMORY_NANOS, now);
    this.fullNanos = now - BOUND_NANOS;
    this.openNanos = now;
  }

  /** The peer has acknowledged so many live bytes, and said whether a queue stands. */
  void heard(long bytes, boolean full, long now) {
    if (bytes > 0) {
      arrived.add(bytes, now);
    }
    if (full && delays.areTheLinks()) {
      fullNanos = now;
    }
  }

  boolean isBounded(long now) {
    return now - fullNanos < BOUND_NANOS;
  }

  /**
   * Whether more may go. All that has waited goes together, so a delay that sending less does not
   * shorten costs a round trip at most, and no throughput.
   */
  boolean admits(long unacknowledgedBytes, long now) {
    if (unacknowledgedBytes < bytes(now)) {
      openNanos = now;
      if (isBounded(now) && !openThisTurn) {
        openThisTurn = true;
        atEndOfTurn.execute(() -> openThisTurn = false);
      }
    }
    return openThisTurn || now - openNanos <= OPEN_NANOS;
  }

  long bytes(long now) {
    if (!isBounded(now)) {
      return Long.MAX_VALUE;
    }
    double carried = arrived.bytesPerSecond(now) * (delays.unqueuedNanos() + QUEUE_NANOS);
    return LEAST_BYTES + ((long) carried + (now - fullNanos) * BYTES_PER_SECOND) / SECOND;
  }
}
