package org.lattice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.protocol.Protocols;

/**
 * Lets a writer's edits gather into fewer deltas while its server asks for that, or its earlier
 * ones are queueing somewhere. Most of what a keystroke costs every member is spent on its delta,
 * so a conversation with more typing than its servers can take slows down a little, instead of
 * falling ever further behind.
 *
 * <p>It goes by the writer's own quickest save, so a link that is merely long holds nothing back.
 */
final class Throttle {
  /** For a writer that has never had a quick save. */
  private static final int MOST_UNSAVED = 8;

  /** A host that is away must not keep typing from being held by the writer's own server. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(250);

  private final Loop loop;
  private final Runnable due;
  private long quickestNanos = Long.MAX_VALUE;
  private long askedNanos;
  private long lastSentNanos;
  private long dueNanos;
  private Loop.@Nullable Timer timer;

  /** {@code due} runs when edits have gathered for as long as they may. */
  Throttle(Loop loop, Runnable due) {
    this.loop = loop;
    this.due = due;
    this.lastSentNanos = loop.nanos() - MILLISECONDS.toNanos(Protocols.LONGEST_GATHER_MILLIS);
  }

  /** A delta is sent for the first time. Returns the time. */
  long sent() {
    lastSentNanos = loop.nanos();
    return lastSentNanos;
  }

  /** The server's latest word on how far apart deltas should be. */
  void asked(int millis) {
    askedNanos = MILLISECONDS.toNanos(Math.clamp(millis, 0, Protocols.LONGEST_GATHER_MILLIS));
  }

  void saved(long sentNanos) {
    quickestNanos = Math.min(quickestNanos, loop.nanos() - sentNanos);
  }

  /** Whether new edits should wait, given the unsaved deltas and when the oldest was sent. */
  boolean holdsBack(int unsaved, long oldestSentNanos) {
    boolean queueing =
        unsaved >= MOST_UNSAVED || (unsaved > 0 && lastSentNanos - oldestSentNanos > quickestNanos);
    dueNanos = lastSentNanos + Math.max(askedNanos, queueing ? LONGEST_NANOS : 0);
    long left = leftNanos();
    if (left <= 0) {
      return false;
    }
    if (timer == null) {
      timer =
          loop.schedule(
              left,
              () -> {
                timer = null;
                due.run();
              });
    }
    return true;
  }

  /** For how much longer, after {@link #holdsBack} has said that it does. */
  long leftNanos() {
    return dueNanos - loop.nanos();
  }
}
