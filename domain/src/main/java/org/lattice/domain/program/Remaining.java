package org.lattice.domain.program;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.host.Lowerings;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Departures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;

/** A conversation's people, less the access that this domain knows to be ending. */
final class Remaining {
  private final Map<String, Role> people;

  private Remaining(Conversation document) {
    this.people = new HashMap<>(document.participants());
  }

  static Map<String, Role> in(Ledger ledger, Conversation document) {
    ConversationCopy copy = ledger.conversation(document.id());
    if (copy.hosted() && Restores.areWithdrawing(ledger)) {
      throw new UnavailableException("the server is finding out whose access a restore gave back");
    }
    Remaining left = new Remaining(document);
    left.people.keySet().removeAll(document.absent().keySet());
    left.people
        .keySet()
        .removeIf(
            address ->
                Names.isAt(address, ledger.domain())
                    && (!ledger.access().lists(copy, address)
                        || ledger.invitations().standing(address) != Standing.PRESENT));
    EndedRoles.forEachWaiting(ledger, copy.id(), left::lower);
    Map<String, Role> roles = new HashMap<>(document.participants());
    copy.outbox().changes().forEach(held -> left.heed(document, roles, held));
    return left.people;
  }

  /**
   * {@code roles} are those that the earlier held changes leave. Any of those may be refused, so a
   * change counts if it is allowed with them or without them.
   */
  private void heed(Conversation document, Map<String, Role> roles, Delta held) {
    String author = held.writer().author();
    for (Op op : held.ops()) {
      switch (op) {
        case Op.RemoveParticipant(String address) -> heed(document, roles, author, address, null);
        case Op.SetParticipant(String address, Role role) ->
            heed(document, roles, author, address, role);
        default -> {}
      }
    }
  }

  private void heed(
      Conversation document,
      Map<String, Role> roles,
      String author,
      String address,
      @Nullable Role role) {
    if (Departures.mayManage(document.role(author), document.role(address))
        || Departures.mayManage(roles.get(author), roles.get(address))) {
      lower(address, role);
      roles.compute(address, (_, _) -> role);
    }
  }

  private void lower(String address, @Nullable Role role) {
    lower(people, address, role);
  }

  /** To no role, it is a removal. */
  static void lower(Map<String, Role> people, String address, @Nullable Role role) {
    people.computeIfPresent(
        address, (_, old) -> Lowerings.rank(role) < Lowerings.rank(old) ? role : old);
  }
}
