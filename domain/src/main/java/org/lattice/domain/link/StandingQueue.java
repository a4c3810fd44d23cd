package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

/**
 * Tells a queue on a link from everything else that delays a frame. Jitter and a slow peer delay
 * only some frames. A stalled processor delays all, but then lets them go at once. Only a queue
 * delays every frame while the reports of it keep coming.
 */
final class StandingQueue {
  /** The shorter the queue, the more reports must agree, since jitter could have made them. */
  private static final long EVIDENCE_NANOS = 24 * MILLI;

  private static final int LEAST_REPORTS = 3;

  private long sinceNanos;
  private long lastExcessNanos;
  private long evidenceNanos;

  /**
   * Returns by how much a standing queue exceeds what is tolerated, or 0 without evidence of one.
   *
   * @param excessNanos by how much a report's delay does
   * @param patienceNanos for how long such reports must keep coming before they count
   */
  long reported(long excessNanos, long patienceNanos, long now) {
    long lesser = Math.min(excessNanos, lastExcessNanos);
    lastExcessNanos = excessNanos;
    if (lesser <= 0) {
      sinceNanos = now;
      evidenceNanos = 0;
    } else if (now - sinceNanos >= patienceNanos) {
      evidenceNanos += Math.min(excessNanos, EVIDENCE_NANOS / LEAST_REPORTS);
    }
    return evidenceNanos >= EVIDENCE_NANOS ? lesser : 0;
  }
}
