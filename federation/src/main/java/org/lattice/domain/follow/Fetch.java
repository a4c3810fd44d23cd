package org.lattice.domain.follow;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.Segment;

/**
 * One conversation of which a peer has, or may have, more than this domain. History that arrives in
 * order needs none.
 *
 * <pre>
 * EXPECTING → QUEUED   a hole outlasts the packets before it, or the peer must be asked
 * EXPECTING → BUNDLED  the host has listed it, and nobody waits
 * BUNDLED   → QUEUED   bundles bring no more of it, or someone has begun to wait
 * BUNDLED   → EXPECTING its bundle leaves nothing to ask for
 * QUEUED    → ASKED    the want has been sent
 * ASKED     → QUEUED   the answer leaves more to ask for, or someone has begun to wait
 * ASKED     → EXPECTING the answer leaves nothing to ask for
 * any       → RESTING  history failed a check, or did not come
 * RESTING   → QUEUED   after a backoff
 * any       → QUEUED   a new connection begins
 * any       → DONE     everything is on its way into the log, or the conversation has forked
 * </pre>
 */
final class Fetch {
  final String conversation;
  final long startedNanos;
  State state = State.EXPECTING;

  /** The last version that the peer is known to have. */
  long target;

  /** Segments that cannot be logged yet, by the version that they follow. */
  final TreeMap<Long, Arrival> arrived = new TreeMap<>();

  /** No position of the host's log beyond this may be stored while the fetch lasts. */
  long sinceIndex;

  /** The log records that the conversation lacks history, so the fetch holds up no position. */
  boolean noted;

  /**
   * The host listed it, or answered with more than came, so what it lacks is old and not merely on
   * its way.
   */
  boolean listed;

  /** Someone is waiting: it is open, or being typed in. */
  boolean urgent;

  /** The peer's head must be compared with ours, even if nothing is known to be missing. */
  boolean check;

  /** The nodes are to be told the peer's head. */
  boolean inquiry;

  /** A version for which the host has another hash, or 0. Its signed segment is the evidence. */
  long disputed;

  /** Its next want only adds to one that is being served. */
  boolean continues;

  int failures;

  /** Why its history was last turned down. Until some passes, all of it is checked on arrival. */
  @Nullable String problem;

  /** Set while it is {@link State#ASKED}. */
  @Nullable Question question;

  enum State {
    /** What is missing is on its way, or waits for signer info. */
    EXPECTING,
    BUNDLED,
    QUEUED,
    ASKED,
    RESTING,
    DONE
  }

  /** {@code inStep} if nothing of the conversation was known to be missing when it came. */
  record Arrival(ReceivedSegment received, boolean inStep, long weight) {
    Segment segment() {
      return received.segment();
    }
  }

  /** A want, and how things stood when it was sent. */
  record Question(
      long id, long after, long target, boolean urgent, boolean check, boolean inquiry) {}

  Fetch(String conversation, long sinceIndex, long nowNanos) {
    this.conversation = conversation;
    this.sinceIndex = sinceIndex;
    this.startedNanos = nowNanos;
  }

  /** The last version that the arrived segments continue to, from one that is in hand. */
  long reachedFrom(long version) {
    long reached = version;
    for (Arrival arrival : arrived.values()) {
      if (arrival.segment().after() > reached) {
        break;
      }
      reached = Math.max(reached, arrival.segment().end());
    }
    return reached;
  }
}
