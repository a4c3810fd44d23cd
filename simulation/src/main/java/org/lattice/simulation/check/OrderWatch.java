package org.lattice.simulation.check;

import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;

/**
 * In one conversation, a change of access is saved after all that its client's library had sent,
 * and before all that it sends later, whichever writers they are of.
 */
final class OrderWatch {
  private record Sent(WriterId writer, long number, boolean isChange, boolean onlySetsRoles) {}

  private record Key(WriterId writer, long number) {}

  /** By client: what it has sent, as far as that may be unanswered. */
  private final Map<Object, List<Sent>> sent = new HashMap<>();

  private final ListMultimap<Key, Sent> successors = ArrayListMultimap.create();

  /** For a delta that no client has sent before. */
  void sent(Object client, Delta delta, Conversation document) {
    List<Op> ops = delta.ops();
    var later =
        new Sent(
            delta.writer(),
            delta.number(),
            ops.stream().anyMatch(OrderWatch::isChange),
            ops.stream().filter(OrderWatch::isChange).allMatch(op -> setsAnother(op, delta)));
    List<Sent> own = sent.computeIfAbsent(client, _ -> new ArrayList<>());
    own.removeIf(earlier -> isSaved(earlier, document));
    for (Sent earlier : own) {
      boolean commutes =
          earlier.isChange && later.isChange && earlier.onlySetsRoles && later.onlySetsRoles;
      if (!earlier.writer.equals(later.writer)
          && (earlier.isChange || later.isChange)
          && !commutes) {
        successors.put(new Key(earlier.writer, earlier.number), later);
      }
    }
    // A departure goes behind all that its author's server holds, or the host would refuse that.
    if (!ops.contains(new Op.RemoveParticipant(delta.writer().author()))) {
      own.add(later);
    }
  }

  void saved(Delta delta, Conversation document, String id) {
    for (Sent later : successors.removeAll(new Key(delta.writer(), delta.number()))) {
      require(!isSaved(later, document), "%s: %s overtook %s", id, later, delta);
    }
  }

  private static boolean isSaved(Sent delta, Conversation document) {
    return document.lastNumber(delta.writer) >= delta.number;
  }

  private static boolean isChange(Op op) {
    return op instanceof Op.SetParticipant
        || op instanceof Op.RemoveParticipant
        || (op instanceof Op.SetAttribute set && set.key().startsWith("!"));
  }

  private static boolean setsAnother(Op op, Delta delta) {
    return op instanceof Op.SetParticipant set && !set.address().equals(delta.writer().author());
  }
}
