package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.lattice.document.Blanks;
import org.lattice.document.ErasedMessages;
import org.lattice.domain.proto.AttentionProto.ChoicesRow;
import org.lattice.domain.proto.AttentionProto.MentionRow;
import org.lattice.platform.Store;

/**
 * Takes the hashes of erased versions out of accounts' rows. Many readers' marks, a few keystrokes
 * apart, would let the text be guessed piece by piece.
 */
final class HashedRows {
  private HashedRows() {}

  static void strip(Store store, byte[] key, ErasedMessages erased, Store.Batch batch) {
    Keys table = Keys.tableOf(key);
    byte[] row = table == Keys.KEPT ? null : store.get(key);
    if (row == null) {
      return;
    }
    if (table == Keys.READ && erased.covers(Longs.fromByteArray(row))) {
      batch.put(key, Arrays.copyOf(row, Long.BYTES));
    } else if (table == Keys.MENTION) {
      MentionRow mention = Stored.parse(MentionRow.parser(), row);
      if (erased.covers(mention.getVersion(), mention.getMessage())) {
        batch.delete(key);
      } else if (erased.covers(mention.getVersion())) {
        batch.put(key, mention.toBuilder().setHash(Blanks.NO_HASH).build().toByteArray());
      }
    } else if (table == Keys.CHOICES) {
      ChoicesRow choices = Stored.parse(ChoicesRow.parser(), row);
      if (erased.covers(choices.getArchivedVersion())) {
        batch.put(key, choices.toBuilder().setArchivedHash(Blanks.NO_HASH).build().toByteArray());
      }
    }
  }
}
