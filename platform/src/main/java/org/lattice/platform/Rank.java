package org.lattice.platform;

/**
 * The order in which a loop's {@link Agenda} does queued work. All of it comes after the loop's
 * input, timers and tasks, which carry consensus and links' acknowledgements.
 */
public enum Rank {
  /** Edits that cross the relay, and answers that somebody may be waiting for. */
  URGENT(0.5),

  /** Edits that have crossed no relay. */
  LOCAL(0.4),

  /** Edits for the viewers of a crowded conversation. */
  AUDIENCE(0.3),

  /** Long work that somebody waits for: reconnects, opens, calls and searches. */
  AWAITED(1 / 3.0),

  /**
   * History that nobody watches, to and from other domains. It comes as fast as people type, so it
   * must not share its time with chores. See journal/history-that-stays-behind.md.
   */
  OWED(0.2),

  /** All else that nobody waits for, such as audits. */
  BACKGROUND(0.1);

  /** What it gets of a loop that other work would fill, so that nothing starves. */
  final double leastShare;

  Rank(double leastShare) {
    this.leastShare = leastShare;
  }
}
