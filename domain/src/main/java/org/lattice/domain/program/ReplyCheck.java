package org.lattice.domain.program;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Refusal;

/**
 * What a write to a private reply needs of the parent.
 *
 * @param namesParent whether the write makes its conversation a reply to that parent
 * @param joining those who must take part in the parent
 */
record ReplyCheck(String parent, boolean namesParent, List<String> joining) {
  static boolean mayApply(List<Op> ops) {
    return ops.stream().anyMatch(op -> op instanceof Op.SetParticipant || parentIn(op) != null);
  }

  /** Null if the write needs nothing. */
  static @Nullable ReplyCheck of(Conversation reply, List<Op> ops) {
    String before = PrivateReplies.conversationIn(reply.attributes().get(PrivateReplies.PARENT));
    String parent = before;
    List<String> joining = new ArrayList<>();
    for (Op op : ops) {
      if (op instanceof Op.SetParticipant set && reply.role(set.address()) == null) {
        joining.add(set.address());
      } else if (parentIn(op) != null) {
        parent = PrivateReplies.conversationIn(parentIn(op));
      }
    }
    boolean namesParent = parent != null && !parent.equals(before);
    if (namesParent) {
      joining.addAll(reply.participants().keySet());
    }
    return parent == null || joining.isEmpty()
        ? null
        : new ReplyCheck(parent, namesParent, joining);
  }

  /** A caller who cannot read the parent learns nothing of it. */
  void run(Conversation parentDocument, boolean callerReadsIt) {
    if (!callerReadsIt) {
      if (namesParent) {
        throw new DeniedException(
            Refusal.FORBIDDEN, "Only a participant of " + parent + " can reply to it.");
      }
      return;
    }
    PrivateReplies.outsider(joining, parentDocument)
        .ifPresent(
            outsider -> {
              throw new DeniedException(
                  Refusal.FORBIDDEN,
                  "This is a private reply, and %s is not in %s.".formatted(outsider, parent));
            });
  }

  private static @Nullable String parentIn(Op op) {
    return op instanceof Op.SetAttribute set && set.key().equals(PrivateReplies.PARENT)
        ? set.value()
        : null;
  }
}
