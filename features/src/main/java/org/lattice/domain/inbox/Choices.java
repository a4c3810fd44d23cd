package org.lattice.domain.inbox;

import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.AttentionProto.ChoicesRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * A change of how an account's inbox treats a conversation. What is null stays as it is.
 *
 * @param version the last that archiving covers, or null for the newest
 */
public record Choices(
    @Nullable Boolean muted,
    @Nullable Boolean archived,
    @Nullable Boolean markedUnread,
    @Nullable Long version) {

  static ChoicesRow stored(Store store, String address, String conversation) {
    byte[] row = store.get(Keys.CHOICES.of(address, conversation));
    return row == null ? ChoicesRow.getDefaultInstance() : Stored.parse(ChoicesRow.parser(), row);
  }

  /**
   * Null if nothing would change. It has no effect if another change gets in first.
   *
   * @param document null if it is too large for this node
   */
  public @Nullable Command command(
      Ledger ledger, String address, ConversationCopy copy, @Nullable Conversation document) {
    ChoicesRow old = stored(ledger.store(), address, copy.id());
    ChoicesRow.Builder next = old.toBuilder();
    if (muted != null) {
      next.setMuted(muted);
      if (document == null
          ? Attention.hasChangedUnmuted(copy, old)
          : !Attention.isArchived(ledger, document, address, old)) {
        next.clearArchivedVersion().clearArchivedHash(); // Muting would bring it back.
      }
    }
    if (archived != null && archived) {
      long through = version == null ? copy.version() : Math.min(version, copy.version());
      next.setMarkedUnread(false)
          .setArchivedVersion(through)
          .setArchivedHash(ledger.histories().hashAt(copy, through));
    }
    if (markedUnread != null) {
      next.setMarkedUnread(markedUnread);
    }
    if (next.getMarkedUnread() || (archived != null && !archived)) {
      next.clearArchivedVersion().clearArchivedHash();
    }
    return change(address, copy.id(), old, next.build());
  }

  /** Ends a mark as unread. Null if there is none. */
  public static @Nullable Command read(Store store, String address, String conversation) {
    ChoicesRow old = stored(store, address, conversation);
    return change(address, conversation, old, old.toBuilder().clearMarkedUnread().build());
  }

  private static @Nullable Command change(
      String address, String conversation, ChoicesRow old, ChoicesRow next) {
    byte[] key = Keys.CHOICES.of(address, conversation);
    return next.equals(old)
        ? null
        : Stored.write(row(key, next)).toBuilder().addExpected(row(key, old)).build();
  }

  private static Row row(byte[] key, ChoicesRow value) {
    return value.getSerializedSize() == 0
        ? Stored.delete(key)
        : Stored.put(key, value.toByteString());
  }
}
