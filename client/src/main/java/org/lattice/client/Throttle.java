package org.lattice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.lattice.platform.Alarm;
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
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(Protocols.LONGEST_GATHER_MILLIS);

  /**
   * A server that is this late with an answer is too busy even to ask for gathering. Waiting for a
   * less late one would delay a key and join it to none.
   */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(300);

  /** The same before the first save. A surge is made of writers who have not been told yet. */
  private static final long FIRST_OVERDUE_NANOS = MILLISECONDS.toNanos(100);

  /** For a writer that has never had a quick save. */
  private static final int MOST_UNSAVED = 8;

  /** A host that is away must not keep typing from being held by the writer's own server. */
  private static final long QUEUEING_NANOS = MILLISECONDS.toNanos(250);

  private final Loop loop;
  private final Alarm due;

  /** 0 before the first save. */
  private long quickestNanos;

  private long askedNanos;
  private long lastSentNanos;

  /** {@code due} runs when edits have gathered for as long as they may. */
  Throttle(Loop loop, Runnable due) {
    this.loop = loop;
    this.due = new Alarm(loop, due);
    this.lastSentNanos = loop.nanos() - LONGEST_NANOS;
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
    long took = loop.nanos() - sentNanos;
    quickestNanos = quickestNanos == 0 ? took : Math.min(quickestNanos, took);
  }

  /**
   * For how much longer new edits should wait. An answer may end the wait sooner.
   *
   * @param oldestSentNanos when the oldest unsaved delta was sent
   * @param unansweredNanos the age of the oldest that is not even held, or 0
   */
  long waitNanos(int unsaved, long oldestSentNanos, long unansweredNanos) {
    // Gaps double while no answer comes, so that any number of writers together slow down enough.
    long unansweredAtLastNanos = unansweredNanos - (loop.nanos() - lastSentNanos);
    boolean queueing =
        unsaved >= MOST_UNSAVED
            || (unsaved > 0
                && quickestNanos > 0
                && lastSentNanos - oldestSentNanos > quickestNanos);
    long gap =
        unansweredNanos > (quickestNanos == 0 ? FIRST_OVERDUE_NANOS : quickestNanos + OVERDUE_NANOS)
            ? Math.max(LONGEST_NANOS, unansweredAtLastNanos)
            : Math.max(askedNanos, queueing ? QUEUEING_NANOS : 0);
    long wait = Math.max(0, lastSentNanos + gap - loop.nanos());
    if (wait > 0) {
      due.within(wait);
    }
    return wait;
  }
}
