package org.lattice.domain.inbox;

import org.lattice.document.Mentions;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.MentionRows;
import org.lattice.domain.proto.AttentionProto.ChoicesRow;
import org.lattice.platform.Store;

/**
 * Selects conversations by the attention that they ask for.
 *
 * @param unread only those that count as unread
 * @param mentioned only those with an unread mention
 * @param archived whether archived ones are listed
 * @param others whether the rest are
 * @param open of those that the account can join, in place of its inbox
 */
public record Filter(
    boolean unread, boolean mentioned, boolean archived, boolean others, boolean open) {
  public Filter(boolean unread, boolean mentioned, boolean archived, boolean others) {
    this(unread, mentioned, archived, others, false);
  }

  /** Whether it leaves out much of a usual inbox. */
  public boolean isNarrow() {
    return unread || mentioned || !others;
  }

  /** Whether the stored rows are enough to leave the conversation out. */
  boolean rulesOut(Store store, String address, Place place) {
    ChoicesRow chosen = Choices.stored(store, address, place.conversation());
    if (chosen.getArchivedVersion() == 0
        ? !others
        : !archived
            && chosen.getArchivedVersion() == place.version()
            && Place.stamp(chosen.getArchivedHash()) == place.stamp()) {
      return true;
    }
    if ((mentioned || (unread && !chosen.getMarkedUnread()))
        && ReadMarks.isAt(store, address, place)) {
      return true;
    }
    return mentioned
        && MentionRows.after(store, address, place.conversation(), 0).isEmpty()
        && MentionRows.after(store, Mentions.EVERYONE, place.conversation(), 0).isEmpty();
  }

  /** Whether a conversation that admits the account belongs on this list. */
  boolean covers(Access access, ConversationCopy copy, String address) {
    return open ? access.isOpenTo(copy, address) : access.isInInbox(copy, address);
  }

  boolean takes(Summary summary) {
    return (summary.attention().archived() ? archived : others)
        && (!unread || summary.isUnread())
        && (!mentioned || summary.attention().mention() != null);
  }
}
