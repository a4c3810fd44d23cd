package org.lattice.domain.inbox;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;

/**
 * Leaving a conversation in which one has never written. The last owner cannot go, so a guest who
 * was made that hands it back in the same delta, to someone who could have taken over.
 */
public final class Dismissals {
  /** One who has dismissed so many invitations in a row is taken not to have written before. */
  private static final int MOST_IN_A_ROW = 16;

  private final Ledger ledger;
  private final Conversation document;
  private final ConversationCopy copy;

  public Dismissals(Ledger ledger, Conversation document) {
    this.ledger = ledger;
    this.document = document;
    this.copy = ledger.conversation(document.id());
  }

  /** What a writer's only delta should do, or did, if it is asked for these operations. */
  public List<Op> complete(WriterId writer, List<Op> ops) {
    String address = writer.author();
    Op leave = new Op.RemoveParticipant(address);
    if (!ops.equals(List.of(leave))) {
      return ops;
    }
    Delta first =
        document.lastNumber(writer) > 0
            ? deltaAt(document.lastVersion(writer))
            : copy.outbox().find(writer, 1);
    if (first != null) {
      return isDismissal(first) ? first.ops() : ops;
    }
    List<String> others =
        document.participants().keySet().stream()
            .filter(other -> !other.equals(address) && !document.absent().containsKey(other))
            .filter(other -> copy.outbox().removersOf(other).isEmpty())
            .toList();
    if (document.role(address) != Role.OWNER || others.isEmpty() || hasWritten(address)) {
      return ops;
    }
    String creator = deltaAt(1).writer().author();
    String heir =
        Collections.max(
            others,
            Comparator.comparing((String other) -> requireNonNull(document.role(other)))
                .thenComparing(creator::equals));
    return document.role(heir) == Role.OWNER
        ? ops
        : List.of(new Op.SetParticipant(heir, Role.OWNER), leave);
  }

  /** Whether the account has done more in it than dismiss invitations. */
  boolean hasWritten(String address) {
    return !document.lastVersionsOf(address, MOST_IN_A_ROW).stream()
        .map(this::deltaAt)
        .allMatch(Dismissals::isDismissal);
  }

  private static boolean isDismissal(Delta delta) {
    List<Op> ops = delta.ops().stream().filter(op -> !op.equals(RoleChangeMark.OP)).toList();
    return delta.number() == 1
        && !ops.isEmpty()
        && ops.getLast().equals(new Op.RemoveParticipant(delta.writer().author()))
        && (ops.size() == 1
            || (ops.size() == 2
                && ops.getFirst() instanceof Op.SetParticipant set
                && set.role() == Role.OWNER));
  }

  private Delta deltaAt(long version) {
    var segment = ledger.histories().after(copy, version - 1);
    return segment.versionsAfter(version - 1).getFirst().entry().delta();
  }
}
