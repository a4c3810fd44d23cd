package org.lattice.domain.standing;

import java.util.HashSet;
import java.util.Set;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.Version;

/**
 * Finds which of some addresses a conversation invited before this domain last started from an
 * empty store or a backup. The store cannot tell whether those had an account then.
 */
final class EarlyInvitations {
  private final Ledger ledger;
  private final String conversation;
  private final Set<String> sought;
  private final Set<String> found = new HashSet<>();
  private final long beganMillis;
  private long read;
  private boolean passed;

  EarlyInvitations(Ledger ledger, String conversation, Set<String> sought) {
    this.ledger = ledger;
    this.conversation = conversation;
    this.sought = sought;
    this.beganMillis = sought.isEmpty() ? 0 : ledger.invitations().beganMillis();
  }

  boolean isFor(String id, Set<String> addresses) {
    return conversation.equals(id) && sought.equals(addresses);
  }

  /** Reads one more segment, unless the answer is known. Returns whether it did. */
  boolean step(ConversationCopy copy) {
    if (beganMillis == 0 || passed || found.size() == sought.size() || read >= copy.version()) {
      return false;
    }
    for (Version version : ledger.histories().after(copy, read).versionsAfter(read)) {
      read = version.number();
      if (version.entry().timeMillis() >= beganMillis) {
        // The host's clock may have been fast just then. Only a restore is worth reading on for.
        passed = !ledger.cache().restores().any();
        continue;
      }
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant set && sought.contains(set.address())) {
          found.add(set.address());
        }
      }
    }
    return true;
  }

  boolean contains(String address) {
    return found.contains(address);
  }
}
