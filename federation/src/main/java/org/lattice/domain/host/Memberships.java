package org.lattice.domain.host;

import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Membership;

/** Tells a follower which of its own accounts take part, before their invitations have arrived. */
public final class Memberships {
  /** How much history is searched for an invitation. */
  private static final int SEARCHED_BYTES = 256 << 10;

  private Memberships() {}

  /** Only a leader that is known to be still in office may answer. */
  public static void answer(Ledger ledger, PeerChannel link, Membership question) {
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
    boolean outside = !member || ledger.documents().of(copy).mostRole(address) == null;
    Membership.Builder answer = question.toBuilder().setOutside(outside);
    if (!outside && question.getAsksInvitedBy() && !ledger.isRecovering()) {
      long version = invitedBy(ledger, copy, address);
      answer
          .getInvitedByBuilder()
          .setVersion(version)
          .setHash(ledger.histories().hashAt(copy, version));
    }
    if (!outside || !ledger.isRecovering()) {
      link.out().addMemberships(answer);
    }
  }

  private static boolean mayAdmit(String participant, String address) {
    return participant.equals(address)
        || (Group.is(participant) && Names.isAt(participant, Names.domainOf(address)));
  }

  /** The address's last invitation, or the version at which the search for it gave up. */
  private static long invitedBy(Ledger ledger, ConversationCopy copy, String address) {
    long end = copy.version();
    for (long bytes = 0; end > 0 && bytes < SEARCHED_BYTES; ) {
      Segment segment = ledger.histories().after(copy, end - 1);
      for (Version version : segment.versions().reversed()) {
        if (version.entry().ops().stream()
            .anyMatch(
                op -> op instanceof Op.SetParticipant set && mayAdmit(set.address(), address))) {
          return version.number();
        }
      }
      bytes += segment.entryBytes();
      end = segment.after();
    }
    return end;
  }
}
