package org.lattice.domain.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Store;

/** Turns a store restored from a backup into the start of a new epoch. */
public final class Restore {
  private static final int ROWS_PER_BATCH = 10_000;

  private Restore() {}

  /** The row that names the backup's epoch, or nothing. Comes before {@link #prepare}. */
  public static ByteString epoch(Store store) {
    return Stored.wrap(requireNonNullElse(store.get(Keys.EPOCH.of()), Keys.NOTHING));
  }

  /** Makes the same change on every node. The first leader then names the epoch. */
  public static void prepare(Store store) {
    Store.Batch batch = new Store.Batch().delete(Keys.EPOCH.of());
    Hallmarks.descend(store, batch);
    // Cursors may be ahead of conversations that had not been flushed, so everything is listed
    // anew. The other tables are of an earlier restore.
    for (Keys table : List.of(Keys.CURSOR, Keys.RECOVERY, Keys.BORROWING, Keys.SETTLED_ROLE)) {
      store.scan(
          table.of(),
          Keys.end(table.of()),
          (key, _) -> {
            batch.delete(key);
            return true;
          });
    }
    for (Keys table : List.of(Keys.RECOVERY, Keys.BORROWING, Keys.RESTORED)) {
      batch.put(table.of(), Keys.NOTHING);
    }
    store.write(batch);
  }

  /**
   * A backup cannot know which of its tokens have been revoked since. The operator can post the
   * others again.
   */
  public static void endTokens(Store store) {
    List<byte[]> keys = new ArrayList<>();
    do {
      byte[] from = keys.isEmpty() ? Keys.TOKEN.of() : Keys.next(keys.getLast());
      keys.clear();
      store.scan(
          from,
          Keys.end(Keys.TOKEN.of()),
          (key, _) -> keys.add(key) && keys.size() < ROWS_PER_BATCH);
      Store.Batch batch = new Store.Batch();
      for (byte[] key : keys) {
        batch.delete(key);
        boolean ended = Tokens.hasEnded(store::get, key);
        TokenRow token = Stored.parse(TokenRow.parser(), requireNonNull(store.get(key)));
        batch.put(Tokens.endedKey(key), ended ? Keys.NOTHING : Tokens.suspended(token));
      }
      store.write(batch);
    } while (keys.size() == ROWS_PER_BATCH);
  }
}
