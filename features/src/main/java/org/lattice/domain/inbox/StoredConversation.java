package org.lattice.domain.inbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Refusal;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.StoredBlocks;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;

/** A conversation as the store has it, for threads other than the loop. */
record StoredConversation(String id, ConversationRow row) {
  static StoredConversation read(Store store, String id) {
    byte[] row = store.get(Keys.CONVERSATION.of(id));
    return parse(id, row == null ? Keys.NOTHING : row);
  }

  static StoredConversation parse(String id, byte[] row) {
    return new StoredConversation(id, Stored.parse(ConversationRow.parser(), row));
  }

  List<String> locals() {
    return row.getLocalsList();
  }

  /** It must have some {@link #locals}. */
  Place place() {
    return Place.of(id, row);
  }

  /**
   * Null if it is too heavy, its history is bad, or the store has moved on since the row was read.
   * No signature is checked, so nothing of it may be shown.
   */
  @Nullable Conversation uncheckedDocument(Store store, long mostWeight) {
    try {
      return row.getDocumentWeight() > mostWeight ? null : load(store, mostWeight);
    } catch (StorageException e) {
      throw e;
    } catch (Refusal | RuntimeException | StackOverflowError _) {
      return null; // Whoever reads it on the loop deals with that.
    }
  }

  private @Nullable Conversation load(Store store, long mostWeight) throws Refusal {
    byte[] saved = row.getDocumentVersion() == 0 ? null : store.get(Keys.DOCUMENT.of(id));
    Conversation document =
        saved == null || Conversation.isOutdated(Stored.wrap(saved))
            ? Conversation.empty(id)
            : Conversation.load(Stored.wrap(saved));
    while (document.version() < row.getVersion()) {
      if (document.weight() > mostWeight || !playNextRow(store, document)) {
        return null;
      }
    }
    return document.weight() <= mostWeight && Blanks.agree(document.hash(), row.getHash())
        ? document
        : null;
  }

  private boolean playNextRow(Store store, Conversation document) throws Refusal {
    List<StoredBlocks.Block> next = StoredBlocks.read(store, id, document.version());
    for (StoredBlocks.Block stored : next) {
      Segment block = stored.decode();
      if (block.after() > document.version()
          || !document.continueFrom(block.hashAt(document.version()))) {
        return false;
      }
      for (var version : block.versionsAfter(document.version())) {
        document.replay(version.entry(), () -> true);
      }
    }
    return !next.isEmpty();
  }
}
