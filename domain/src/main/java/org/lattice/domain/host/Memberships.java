package org.lattice.domain.host;

import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.Link;
import org.lattice.protocol.proto.FederationProto.Membership;

/** Tells a follower which of its own accounts take part, before their invitations have arrived. */
public final class Memberships {
  private Memberships() {}

  /** Only a leader that is known to be still in office may answer. */
  public static void answer(Ledger ledger, Link link, Membership question) {
    String address = question.getAddress();
    if (!Names.isConversation(question.getConversation())
        || !Names.isHostedBy(question.getConversation(), ledger.domain())
        || !Names.isAddress(address)
        || !Names.isAt(address, link.peer())
        || !link.grants(1)) {
      return;
    }
    ConversationCopy copy = ledger.conversation(question.getConversation());
    boolean member = copy.members().domains().contains(link.peer());
    if (member && !ledger.cache().mayLoad(copy, address)) {
      return;
    }
    boolean outside = !member || ledger.documents().of(copy).role(address) == null;
    if (!outside || !ledger.isRecovering()) {
      link.out().addMemberships(question.toBuilder().setOutside(outside));
    }
  }
}
