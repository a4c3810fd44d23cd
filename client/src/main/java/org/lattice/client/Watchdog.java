package org.lattice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.ClientProto.Welcome;

/**
 * Holds a node to its promises. One that is <i>overdue</i> is worth trying another for. One that is
 * <i>silent</i> has failed. Each doubt lengthens the allowance for a while, so a busy node or a
 * poor network causes few.
 */
final class Watchdog {
  private static final long DOUBT_MEMORY_NANOS = SECONDS.toNanos(20);
  private static final long DOUBT_NANOS = MILLISECONDS.toNanos(600);
  private static final int MAX_DOUBTS = 5;

  /** The end of a wait is timed apart, so that no freeze of this client can span it unnoticed. */
  static final long LAST_CHANCE_NANOS = MILLISECONDS.toNanos(100);

  private static final long LATE_NANOS = LAST_CHANCE_NANOS / 2;

  /** An idle client's promise, unless its node has a crowd. */
  private static final long IDLE_PROMISE_NANOS = SECONDS.toNanos(3);

  private static final long MOST_CROWD_NANOS = SECONDS.toNanos(8);

  /** By then a standby's node has called, if this one has failed and is not just slow. */
  private static final long STANDBY_NANOS = SECONDS.toNanos(3);

  private final BooleanSupplier hasStandby;
  private long crowdNanos;
  private long silenceNanos;
  private long answerNanos;
  private long gatherNanos;
  private long heardAt;
  private long promisedAt;
  private long promiseNanos;
  private int doubts;
  private long doubtedAt;
  private boolean excused;

  Watchdog(BooleanSupplier hasStandby) {
    this.hasStandby = hasStandby;
  }

  void welcomed(Welcome welcome) {
    silenceNanos = nanos(welcome.getSilenceMs());
    answerNanos = nanos(welcome.getAnswerMs());
    gatherNanos = 0;
  }

  /** Some bytes arrived. */
  void heard(long now) {
    excused = false;
    heardAt = now;
    promisedAt = now;
    if (now - doubtedAt > DOUBT_MEMORY_NANOS) {
      doubts = 0;
    }
  }

  /** The frame just heard promised the next. */
  void promised(int nextMillis) {
    promiseNanos = nanos(nextMillis);
    if (promiseNanos >= IDLE_PROMISE_NANOS) {
      crowdNanos = Math.min(promiseNanos - IDLE_PROMISE_NANOS, MOST_CROWD_NANOS);
    }
  }

  /** What the node's crowd last added to an idle promise: a millisecond for each client. */
  long crowdNanos() {
    return crowdNanos;
  }

  /** A promise as long as the silence means that no other node would answer sooner. */
  void submitted(long now) {
    boolean stay = silenceNanos > 0 && promiseNanos >= silenceNanos;
    if (answerNanos > 0 && !stay && answerNanos + allowanceNanos() < untilOverdue(now)) {
      promisedAt = now;
      promiseNanos = answerNanos;
    }
  }

  /** A node that asks for edits to be gathered is short of time, and so are its siblings. */
  void askedToGather(int millis) {
    gatherNanos = nanos(Math.clamp(millis, 0, Protocols.LONGEST_GATHER_MILLIS));
  }

  /** If this client was frozen itself, frames may be waiting unread. That excuses a node once. */
  void woke(long now, long lateNanos) {
    if (lateNanos > LATE_NANOS && !excused) {
      excused = true;
      heardAt += lateNanos + DOUBT_NANOS;
      promisedAt = now;
      promiseNanos = Math.min(promiseNanos, DOUBT_NANOS);
    }
  }

  void doubted(long now) {
    doubts = Math.min(doubts + 1, MAX_DOUBTS);
    doubtedAt = now;
  }

  long untilOverdue(long now) {
    return promiseNanos == 0 ? Long.MAX_VALUE : promisedAt + promiseNanos + allowanceNanos() - now;
  }

  /** A crowded or late node promises little, and is not given up for being a little later still. */
  long untilSilent(long now) {
    return silenceNanos == 0
        ? Long.MAX_VALUE
        : heardAt + Math.max(silenceNanos, 2 * promiseNanos) - now;
  }

  private long allowanceNanos() {
    return doubts * DOUBT_NANOS + gatherNanos + (hasStandby.getAsBoolean() ? STANDBY_NANOS : 0);
  }

  private static long nanos(int millis) {
    return MILLISECONDS.toNanos(Integer.toUnsignedLong(millis));
  }
}
