package org.lattice.domain.inbox;

import org.jspecify.annotations.Nullable;
import org.lattice.document.Activity;
import org.lattice.document.Conversation;
import org.lattice.document.Mentions;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.MentionRows;
import org.lattice.domain.proto.AttentionProto.ChoicesRow;

/**
 * How much a conversation asks of one account.
 *
 * @param mention the last unread one. While it is muted, only one by name counts
 * @param archived it ends at the next mention and, unless it is muted, when others type
 * @param addedAgain whether the account has been brought back since it last read
 * @param joined whether the account has joined it while it was open
 */
public record Attention(
    @Nullable Mention mention,
    boolean muted,
    boolean archived,
    boolean markedUnread,
    boolean addedAgain,
    boolean joined) {

  /** The document must admit the account. */
  public static Attention of(
      Ledger ledger, Conversation document, String address, long readVersion) {
    ChoicesRow chosen = Choices.stored(ledger.store(), address, document.id());
    Mention mention = last(ledger, document, address, chosen.getMuted(), readVersion);
    long added = MentionRows.addedAgain(ledger.store(), address, document.id());
    boolean addedAgain = added > readVersion && added <= document.version();
    boolean archived = isArchived(ledger, document, address, chosen);
    return new Attention(
        mention,
        chosen.getMuted(),
        archived,
        chosen.getMarkedUnread(),
        addedAgain,
        document.hasGroups() && GroupRows.hasJoined(ledger.store(), address, document.id()));
  }

  /** What has ended an archiving counts also once it is read or deleted. */
  static boolean isArchived(
      Ledger ledger, Conversation document, String address, ChoicesRow chosen) {
    long through = chosen.getArchivedVersion();
    if (through == 0
        || !ReadMarks.isOfHistory(ledger, document, through, chosen.getArchivedHash())) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(document.id());
    if (hasChangedUnmuted(copy, chosen) && ledger.documents().isTooLarge(copy)) {
      return false;
    }
    long added = MentionRows.addedAgain(ledger.store(), address, document.id());
    return (added <= through || added > document.version())
        && !Mention.wasMade(ledger, document, address, address, through)
        && (chosen.getMuted()
            || !(Activity.othersTyped(document, address, through)
                || Mention.wasMade(ledger, document, Mentions.EVERYONE, address, through)));
  }

  /** Any change ends the archiving of what is too large to look into. */
  static boolean hasChangedUnmuted(ConversationCopy copy, ChoicesRow chosen) {
    return !chosen.getMuted() && copy.version() > chosen.getArchivedVersion();
  }

  private static @Nullable Mention last(
      Ledger ledger, Conversation document, String address, boolean muted, long after) {
    if (after >= document.version() || !Mentions.mayBeIn(document)) {
      return null;
    }
    Mention named = Mention.last(ledger, document, address, address, after);
    long since = named == null ? after : named.version();
    Mention all = muted ? null : Mention.last(ledger, document, Mentions.EVERYONE, address, since);
    return all == null ? named : all;
  }
}
