package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * Tells a queue on a link from everything else that delays a frame. Jitter and a slow peer delay
 * only some frames. A stalled processor delays all, but then lets them go at once. Only a queue
 * delays every frame while the reports of it keep coming. Stalls that follow each other closely can
 * do that for a few reports, so a link whose delay has lately fallen by itself needs more of them.
 * So does one of which nothing has lately been heard.
 */
final class StandingQueue {
  /** The shorter the queue, the more reports must agree, since jitter could have made them. */
  private static final long EVIDENCE_NANOS = 24 * MILLI;

  private static final int LEAST_REPORTS = 3;

  /** The few frames of a low pace can each meet another stall, but seldom this many in a row. */
  private static final int ARRIVALS_AMID_STALLS = 12;

  /** Nor do they meet an ever longer one. */
  private static final int RISES_AMID_STALLS = 3;

  /** Reports that are closer together were let go at once. */
  private static final long APART_NANOS = 5 * MILLI;

  private static final long STALL_MEMORY_NANOS = 10 * SECOND;

  private long sinceNanos;
  private long lastExcessNanos;
  private long highestNanos;
  private long evidenceNanos;
  private int arrivals;
  private int rises;
  private boolean stands;
  private long arrivalNanos;
  private long stallNanos;
  private long reportNanos;

  StandingQueue(long now) {
    this.stallNanos = now;
    this.reportNanos = now;
  }

  /**
   * Returns by how much a standing queue exceeds what is tolerated, or 0 without evidence of one.
   *
   * @param patienceNanos for how long longer reports must keep coming before they count
   * @param wary a stall that is taken for a queue would do less harm than the other way round
   */
  long reported(long queueNanos, long toleratedNanos, long patienceNanos, boolean wary, long now) {
    long excess = queueNanos - toleratedNanos;
    long lesser = Math.min(excess, lastExcessNanos);
    // A queue that the pace has made does not shrink before it has been believed.
    boolean fell = !stands && lastExcessNanos - excess > 2 * toleratedNanos;
    if (fell || now - reportNanos > STALL_MEMORY_NANOS) {
      stallNanos = now;
    }
    reportNanos = now;
    // Jitter makes small dips even in a queue that grows.
    if (lesser <= 0 || highestNanos - excess > 2 * toleratedNanos) {
      rises = 0;
      highestNanos = excess;
    } else if (excess > highestNanos) {
      rises++;
      highestNanos = excess;
    }
    lastExcessNanos = excess;
    if (lesser <= 0) {
      sinceNanos = now;
      evidenceNanos = 0;
      arrivals = 0;
      stands = false;
      return 0;
    }
    if (now - arrivalNanos >= APART_NANOS) {
      arrivalNanos = now;
      arrivals++;
    }
    if (now - sinceNanos >= patienceNanos) {
      evidenceNanos += Math.min(excess, EVIDENCE_NANOS / LEAST_REPORTS);
    }
    stands |= evidenceNanos >= EVIDENCE_NANOS && (wary || !couldBeStalls(now));
    return stands ? lesser : 0;
  }

  private boolean couldBeStalls(long now) {
    return now - stallNanos < STALL_MEMORY_NANOS
        && arrivals < ARRIVALS_AMID_STALLS
        && rises < RISES_AMID_STALLS;
  }
}
