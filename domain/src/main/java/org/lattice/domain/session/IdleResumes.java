package org.lattice.domain.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.protocol.proto.ClientProto.Open;

/**
 * While a crowd comes from a failed node, this holds back the resumes that have missed no recent
 * change. Most are such, and each costs several reads of the store. One goes ahead the moment that
 * its conversation changes, and the rest follow in a small share of the thread.
 */
final class IdleResumes {
  private static final double SHARE = 0.2;

  private final SessionParts parts;
  private final BackgroundWork slowly;
  private final QueueMeter meter;

  /** By conversation, the oldest first. A session that no longer waits for it ignores the call. */
  private final LinkedHashMap<String, List<Session>> waiting = new LinkedHashMap<>();

  private boolean draining;

  IdleResumes(SessionParts parts) {
    this.parts = parts;
    this.slowly = new BackgroundWork(parts.loop(), SHARE);
    this.meter = parts.loop().meters().queue("idle_resumes");
  }

  /** Returns whether it must wait for {@link Session#resume}. */
  boolean holdBack(Session session, Open open) {
    if (open.getHash().isEmpty()
        || open.getCreate()
        || (waiting.isEmpty() && !parts.background().isCrowded())) {
      return false;
    }
    // A conversation that has changed lately is in memory.
    ConversationCopy copy = parts.ledger().cache().cached(open.getConversation());
    if (copy != null && copy.version() != open.getVersion()) {
      return false;
    }
    waiting.computeIfAbsent(open.getConversation(), _ -> new ArrayList<>(1)).add(session);
    meter.park(1);
    meter.holds(waiting.size());
    if (!draining) {
      draining = true;
      slowly.add(this::drainOne);
    }
    return true;
  }

  void changed(String conversation) {
    List<Session> sessions = waiting.isEmpty() ? null : waiting.remove(conversation);
    if (sessions != null) {
      sessions.forEach(session -> parts.background().add(() -> resume(session, conversation)));
    }
  }

  private boolean drainOne() {
    Map.Entry<String, List<Session>> first = waiting.firstEntry();
    if (first != null) {
      Session session = first.getValue().removeLast();
      if (first.getValue().isEmpty()) {
        waiting.remove(first.getKey());
      }
      resume(session, first.getKey());
    }
    meter.holds(waiting.size());
    draining = !waiting.isEmpty();
    return draining;
  }

  private static boolean resume(Session session, String conversation) {
    session.resume(conversation);
    return false;
  }
}
