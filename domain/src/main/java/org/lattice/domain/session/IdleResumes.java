package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
  private final BackgroundWork crowd;

  /**
   * Apart from {@link SessionParts#prompt}, or typists and all who are half in would queue here.
   */
  private final BackgroundWork awakened;

  private final QueueMeter meter;

  /** By conversation, the oldest first. */
  private final LinkedHashMap<String, LinkedHashSet<Session>> waiting = new LinkedHashMap<>();

  /** Those whose conversation has changed. Conversations take turns, whatever their audience. */
  private final Map<String, LinkedHashSet<Session>> due = new HashMap<>();

  private final Allowance arrivals;
  private long crowdEndsNanos;
  private boolean draining;
  private int held;

  IdleResumes(SessionParts parts) {
    this.parts = parts;
    this.slowly = new BackgroundWork(parts.loop());
    this.crowd = BackgroundWork.awaited(parts.loop());
    this.awakened = BackgroundWork.prompt(parts.loop());
    this.meter = parts.loop().meters().queue("idle_resumes");
    this.crowdEndsNanos = parts.loop().nanos();
    this.arrivals = new Allowance(CALM_ARRIVALS_PER_SECOND, CALM_BURST, crowdEndsNanos);
  }

  /** A client has joined. Its opens follow. */
  void arrived() {
    long now = parts.loop().nanos();
    if (!arrivals.take(1, now)) {
      crowdEndsNanos = now + CROWD_NANOS;
    }
  }

  /** For a step of one of the crowd, which nobody else should wait behind. */
  void addToCrowd(BooleanSupplier step) {
    crowd.add(parts.loop().guardStep(step));
  }

  /**
   * For an open that waits behind the check of its token. Returns whether {@link Session#resume}
   * will be called once the conversation has more than the client.
   */
  boolean expect(Session session, Open open) {
    if (!mayWait(open)) {
      return false;
    }
    if (hasMissedSome(open)) {
      dueFor(open.getConversation()).add(session);
    } else {
      park(session, open.getConversation());
    }
    return true;
  }

  /** Returns whether it must wait for {@link Session#resume}. */
  boolean holdBack(Session session, Open open) {
    boolean waits = mayWait(open) && !hasMissedSome(open);
    if (waits) {
      park(session, open.getConversation());
    }
    return waits;
  }

  private boolean mayWait(Open open) {
    return !open.getHash().isEmpty() && !open.getCreate() && (!waiting.isEmpty() || isCrowded());
  }

  /** A conversation that has changed lately is in memory. */
  private boolean hasMissedSome(Open open) {
    ConversationCopy copy = parts.ledger().cache().cached(open.getConversation());
    return copy != null && copy.version() != open.getVersion();
  }

  private void park(Session session, String conversation) {
    if (waiting
        .computeIfAbsent(conversation, _ -> LinkedHashSet.newLinkedHashSet(1))
        .add(session)) {
      count(1);
      meter.park(1);
    }
    if (!draining) {
      draining = true;
      slowly.add(this::drainOne);
    }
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
      dueFor(conversation).addAll(sessions);
    }
  }

  /** The caller adds to it. */
  private Set<Session> dueFor(String conversation) {
    return due.computeIfAbsent(
        conversation,
        _ -> {
          var sessions = LinkedHashSet.<Session>newLinkedHashSet(1);
          awakened.add(() -> resumeOne(conversation, sessions));
          return sessions;
        });
  }

  private boolean resumeOne(String conversation, SequencedSet<Session> sessions) {
    Session session = sessions.removeFirst();
    boolean more = !sessions.isEmpty();
    if (!more) {
      due.remove(conversation);
    }
    session.resume(conversation);
    return more;
  }

  private void count(int change) {
    held += change;
    meter.holds(held);
  }

  private boolean isCrowded() {
    return parts.background().isCrowded()
        || parts.backlogs().isCrowded()
        || parts.loop().nanos() - crowdEndsNanos < 0;
  }

  private boolean drainOne() {
    var first = waiting.firstEntry();
    if (first != null) {
      Session session = first.getValue().getLast();
      forget(session, first.getKey());
      session.resume(first.getKey());
    }
    draining = !waiting.isEmpty();
    return draining;
  }
}
