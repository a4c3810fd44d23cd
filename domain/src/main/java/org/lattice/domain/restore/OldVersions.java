package org.lattice.domain.restore;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.StoredBlocks;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;

/** Reads the histories of a store that no ledger has open. */
final class OldVersions {
  private OldVersions() {}

  /** Those that pass the test, from the block with that version on. */
  static List<Version> find(Store store, String id, long from, Predicate<Version> which) {
    List<Version> versions = new ArrayList<>();
    List<StoredBlocks.Block> row = StoredBlocks.read(store, id, from - 1);
    for (; !row.isEmpty(); row = StoredBlocks.read(store, id, row.getLast().end())) {
      row.forEach(block -> block.decode().versions().stream().filter(which).forEach(versions::add));
    }
    return versions;
  }

  static ConversationRow row(Store store, String conversation) {
    byte[] row = store.get(Keys.CONVERSATION.of(conversation));
    return row == null
        ? ConversationRow.getDefaultInstance()
        : Stored.parse(ConversationRow.parser(), row);
  }
}
