package org.lattice.domain.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Finds this domain's deltas in followed history that may not have been checked. The host could
 * have made up anything there, so a delta counts only if its writer's chain leads back to it from
 * one that came from a client.
 */
final class OwnDeltas {
  private OwnDeltas() {}

  /** Whether a delta continues what the history holds of its writer. */
  static boolean continues(Ledger ledger, ConversationCopy copy, Hold hold, Delta delta) {
    long number = hold.getSeenNumber();
    // Some nodes may have lost these links to an erasure, and others not yet.
    boolean linked = hold.getSeenVersion() >= copy.erasureMark;
    Delta last = null;
    for (Delta next : enteredAfter(ledger, copy, hold.getSeenVersion(), delta.writer())) {
      if (next.number() != ++number || (linked && last != null && !follows(next, last))) {
        return false;
      }
      last = next;
    }
    return (last == null || !linked) ? delta.number() == number + 1 : follows(delta, last);
  }

  /** Whether the writer has a delta in the outbox, or in the history after a version. */
  static boolean mayHaveWritten(Ledger ledger, ConversationCopy copy, long seen, WriterId writer) {
    return seen > copy.version
        || copy.outbox.lastNumber(writer) > 0
        || !enteredAfter(ledger, copy, seen, writer).isEmpty();
  }

  private static List<Delta> enteredAfter(
      Ledger ledger, ConversationCopy copy, long seen, WriterId writer) {
    boolean remembered = !copy.hosted() && copy.isLocal(writer.author());
    List<Delta> entered = remembered ? copy.lastOwnDeltas.after(seen, writer) : null;
    if (entered != null) {
      return entered;
    }
    entered = new ArrayList<>();
    for (long at = seen; at < copy.version; ) {
      Segment segment = ledger.histories().after(copy, at);
      for (Version version : segment.versionsAfter(at)) {
        if (version.writer().equals(writer)) {
          entered.add(version.entry().delta());
        }
      }
      at = segment.end();
    }
    return entered;
  }

  /** The deltas that a cut after this version would lose: each writer's, newest first. */
  static List<Delta> lostByCut(Ledger ledger, ConversationCopy copy, long cut) {
    Map<WriterId, Deque<Delta>> runs = new LinkedHashMap<>();
    long oldestBase = cut;
    for (long end = copy.version; end > oldestBase; ) {
      Segment segment = ledger.histories().after(copy, end - 1);
      for (Version version : segment.versions().reversed()) {
        if (!copy.isLocal(version.writer().author())) {
          continue;
        }
        Delta delta = version.entry().delta();
        Deque<Delta> run = runs.get(delta.writer());
        if (version.number() <= cut) {
          // It stays saved, and what was found after the cut was only a replay of it.
          while (run != null && !run.isEmpty() && run.getLast().number() <= delta.number()) {
            run.removeLast();
          }
        } else if (run != null
            ? follows(run.getLast(), delta)
            : copy.outbox.leftLast(ledger.store(), delta)) {
          runs.computeIfAbsent(delta.writer(), _ -> new ArrayDeque<>()).add(delta);
          oldestBase = Math.clamp(delta.baseVersion(), 0, oldestBase);
        }
      }
      end = segment.after();
    }
    return runs.values().stream().flatMap(Deque::stream).toList();
  }

  static boolean follows(Delta delta, Delta earlier) {
    return delta.number() == earlier.number() + 1 && delta.previous().equals(earlier.link());
  }
}
