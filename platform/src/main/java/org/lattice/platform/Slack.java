package org.lattice.platform;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Where an update may wait to share a cost with others, and the longest that it waits there. A loop
 * spends this only as far as it is busy: see {@link Thrift}.
 *
 * <p>These add up to an update's deadline. One that crosses the relay waits only for turns and for
 * its two rounds: about 20 ms. A local one also waits for a tunnel and its write: about 50. One for
 * an audience of thousands waits 70 to 150. See journal/one-scheduler.md.
 */
public enum Slack {
  /** From the start of one turn of a loop to the next, so that nobody has to wake it. */
  TURN(1),

  /** From one log entry to the next, once an edit that crosses the relay waits for it. */
  ROUND(8),

  /** The same while only edits wait that no other domain sees. */
  LOCAL_ROUND(20),

  /** From one write to the next between two nodes, while nothing that crosses the relay waits. */
  TUNNEL(6),

  /** Before a client is written an update that has crossed no relay. */
  LOCAL_WRITE(20),

  /** The same for any update to hundreds of viewers on one node. */
  CROWD_WRITE(15),

  /** The same for over a thousand. A thread that has fewer than 1,750 of them waits less. */
  AUDIENCE_WRITE(125);

  private final long mostNanos;

  Slack(long mostMillis) {
    this.mostNanos = MILLISECONDS.toNanos(mostMillis);
  }

  public long mostNanos() {
    return mostNanos;
  }
}
