package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.protocol.proto.ClientProto.Open;

/**
 * While a crowd comes from a failed node or a split, this holds back the resumes that have missed
 * no recent change. Most are such, and each costs several reads of the store. One goes ahead the
 * moment that its conversation changes, and the rest follow in the background.
 */
final class IdleResumes {
  /** More than a sibling sheds in good health. */
  private static final int CALM_ARRIVALS_PER_SECOND = 400;

  private static final int CALM_BURST = 64;
  private static final long CROWD_NANOS = SECOND;

  private final SessionParts parts;
  private final BackgroundWork slowly;
  private final QueueMeter meter;

  /** By conversation, the oldest first. */
  private final LinkedHashMap<String, LinkedHashSet<Session>> waiting = new LinkedHashMap<>();

  private final Allowance arrivals;
  private long crowdEndsNanos;
  private boolean draining;
  private int held;

  IdleResumes(SessionParts parts) {
    this.parts = parts;
    this.slowly = new BackgroundWork(parts.loop());
    this.meter = parts.loop().meters().queue("idle_resumes");
    this.crowdEndsNanos = parts.loop().nanos();
    this.arrivals = new Allowance(CALM_ARRIVALS_PER_SECOND, CALM_BURST, crowdEndsNanos);
  }

  /** A client has been admitted. Its opens follow once its gateway has heard so. */
  void arrived() {
    long now = parts.loop().nanos();
    if (!arrivals.take(1, now)) {
      crowdEndsNanos = now + CROWD_NANOS;
    }
  }

  /** Returns whether it must wait for {@link Session#resume}. */
  boolean holdBack(Session session, Open open) {
    if (open.getHash().isEmpty() || open.getCreate() || (waiting.isEmpty() && !isCrowded())) {
      return false;
    }
    // A conversation that has changed lately is in memory.
    ConversationCopy copy = parts.ledger().cache().cached(open.getConversation());
    if (copy != null && copy.version() != open.getVersion()) {
      return false;
    }
    if (waiting
        .computeIfAbsent(open.getConversation(), _ -> LinkedHashSet.newLinkedHashSet(1))
        .add(session)) {
      count(1);
    }
    meter.park(1);
    if (!draining) {
      draining = true;
      slowly.add(this::drainOne);
    }
    return true;
  }

  /** The session waits for it no longer. */
  void forget(Session session, String conversation) {
    Set<Session> sessions = waiting.get(conversation);
    if (sessions != null && sessions.remove(session)) {
      count(-1);
      if (sessions.isEmpty()) {
        waiting.remove(conversation);
      }
    }
  }

  void changed(String conversation) {
    Set<Session> sessions = waiting.isEmpty() ? null : waiting.remove(conversation);
    if (sessions != null) {
      count(-sessions.size());
      sessions.forEach(session -> parts.background().add(() -> resume(session, conversation)));
    }
  }

  private void count(int change) {
    held += change;
    meter.holds(held);
  }

  private boolean isCrowded() {
    return parts.background().isCrowded() || parts.loop().nanos() - crowdEndsNanos < 0;
  }

  private boolean drainOne() {
    var first = waiting.firstEntry();
    if (first != null) {
      Session session = first.getValue().getLast();
      forget(session, first.getKey());
      resume(session, first.getKey());
    }
    draining = !waiting.isEmpty();
    return draining;
  }

  private static boolean resume(Session session, String conversation) {
    session.resume(conversation);
    return false;
  }
}
