package org.lattice.domain.program;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Outbox;

/** Keeps a write that changes a role from adding someone whose removal this copy has yet to get. */
final class RoleMarks {

  private RoleMarks() {}

  /** The operations with the mark, if they begin with what could be a change of another's role. */
  static List<Op> on(List<Op> ops, String author) {
    return !ops.isEmpty()
            && ops.getFirst() instanceof Op.SetParticipant set
            && !set.address().equals(author)
        ? Stream.concat(Stream.of(RoleChangeMark.OP), ops.stream()).toList()
        : ops;
  }

  /** Those of a new write that no mark will keep from adding someone. */
  static List<Op> unmarked(Ledger ledger, Conversation document, List<Op> ops, String author) {
    return isDue(ledger, document, ops.getFirst(), author) ? ops.subList(1, ops.size()) : ops;
  }

  /**
   * Giving someone the role that they are listed with can only be meant as an invitation, unless
   * the author has just given another. So can giving one to someone whom the author has just
   * removed.
   */
  static boolean isDue(Ledger ledger, Conversation document, Op first, String author) {
    Outbox outbox = ledger.conversation(document.id()).outbox();
    return RoleChangeMark.fits(document)
        && first instanceof Op.SetParticipant(String address, Role role)
        && isChange(outbox.roleGiven(author, address), document.role(address), role)
        && !outbox.removersOf(address).contains(author);
  }

  private static boolean isChange(@Nullable Role held, @Nullable Role listed, Role role) {
    return listed == null ? held != null && held != role : held != null || listed != role;
  }
}
