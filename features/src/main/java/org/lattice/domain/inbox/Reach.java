package org.lattice.domain.inbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.lattice.document.Group;
import org.lattice.domain.ledger.GroupAccess;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;

/**
 * The conversations that may be on one of an account's lists.
 *
 * @param participants those that list any of these: the account, and its groups
 * @param joined and these open ones
 */
record Reach(List<String> participants, Set<String> joined) {
  static Reach only(String participant) {
    return new Reach(List.of(participant), Set.of());
  }

  /** Its inbox, or the conversations that are {@code open} to it. */
  static Reach of(Ledger ledger, String address, boolean open) {
    GroupAccess groups = ledger.groups();
    if (open || !groups.isInUse()) {
      return only(open ? Group.open(ledger.domain()) : address);
    }
    List<String> participants = new ArrayList<>(groups.inInboxOf(address));
    participants.add(address);
    return new Reach(
        participants, Set.copyOf(Stored.names(ledger.store(), Keys.OPEN_JOINED.of(address))));
  }

  /** Of the rows that name all but the joined ones. */
  List<byte[]> prefixes() {
    return participants.stream().map(Keys.INBOX::of).toList();
  }

  boolean covers(String conversation, Collection<String> locals) {
    return participants.stream().anyMatch(locals::contains)
        || (joined.contains(conversation) && !locals.isEmpty());
  }
}
