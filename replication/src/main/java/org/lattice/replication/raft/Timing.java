package org.lattice.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Every timeout of consensus, in nanoseconds. Safety depends on none of them. */
final class Timing {
  /** How often an idle leader shows that it lives. */
  static final long HEARTBEAT = MILLISECONDS.toNanos(200);

  /** The same, while the log grows. */
  static final long BUSY_HEARTBEAT = MILLISECONDS.toNanos(50);

  /** The silence after which a follower campaigns, if its leader has been steady. */
  static final long LEAST_SUSPICION = MILLISECONDS.toNanos(400);

  /** The same, while the log grows. */
  static final long BUSY_SUSPICION = MILLISECONDS.toNanos(200);

  /** The same, at most. */
  static final long SUSPICION = MILLISECONDS.toNanos(750);

  /** For how long a new leader gets all of that. */
  static final long WARM_UP = MILLISECONDS.toNanos(25_000);

  /** The same, after a leader has had no idle time. */
  static final long STRAIN = MILLISECONDS.toNanos(10_000);

  /** The head start of one follower over the other, which avoids split votes. */
  static final long STAGGER = MILLISECONDS.toNanos(100);

  /** The silence after which a leader resigns, and a node stops serving. */
  static final long CONTACT = MILLISECONDS.toNanos(1500);

  /** The same, if the node was itself frozen meanwhile. */
  static final long LONGEST_FREEZE = MILLISECONDS.toNanos(5000);

  /** For how long a node serves without applying entries that it knows to be committed. */
  static final long LAG = MILLISECONDS.toNanos(5000);

  /** The silence after which a leader keeps less log for a follower. */
  static final long EXPECTED = MILLISECONDS.toNanos(10_000);

  /** How long an entry waits for one follower, before the other is asked too. */
  static final long LATE_COMMIT = MILLISECONDS.toNanos(3);

  /** How soon an unanswered request is repeated. */
  static final long RETRY = MILLISECONDS.toNanos(100);

  private Timing() {}
}
