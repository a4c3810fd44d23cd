package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.domain.schedule.Nanos;

/**
 * For how long one link's connections wait in silence. A peer that is slow, or behind a frame that
 * takes long to cross, looks like one that has gone, and what was on its way dies with the
 * connection. So each that dies of silence makes the next wait longer, until the link is prompt.
 */
final class Patience {
  private static final long FIRST_NANOS = 3 * SECOND;
  private static final long LONGEST_NANOS = 4 * 3600 * SECOND;
  private static final long PROMPT_FOR_NANOS = 60 * SECOND;

  /** On a new link, and after a failure, nothing is known of the delay until an answer comes. */
  private static final long UNANSWERED_NANOS = 1800 * SECOND;

  private final Delays delays;
  private boolean answered;
  private int failures;
  private long slowestNanos;
  private long promptSinceNanos;

  Patience(Delays delays) {
    this.delays = delays;
  }

  /** After this long without an answer, users are told that the peer cannot be reached. */
  long usualNanos() {
    return Math.max(FIRST_NANOS, 6 * delays.timeoutNanos());
  }

  /** After this much silence a connection ends. It grows fourfold with each failure. */
  long nanos() {
    long earned =
        Math.max(Nanos.backoff(FIRST_NANOS, 2 * failures, LONGEST_NANOS), 2 * slowestNanos);
    return Math.max(earned, answered ? usualNanos() : UNANSWERED_NANOS);
  }

  /** The longest of the recent waits that were unusually long, or 0. */
  long slowestNanos() {
    return slowestNanos;
  }

  void connected(long now) {
    promptSinceNanos = now;
  }

  void ranOut() {
    answered = false;
    failures++;
  }

  /** An acknowledgement came after this wait. */
  void answered(long waitNanos, long now) {
    answered = true;
    if (waitNanos > usualNanos()) {
      slowestNanos = Math.max(slowestNanos, waitNanos);
      promptSinceNanos = now;
    } else if (now - promptSinceNanos > PROMPT_FOR_NANOS) {
      failures = 0;
      slowestNanos = 0;
    }
  }
}
