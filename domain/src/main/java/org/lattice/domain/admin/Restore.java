package org.lattice.domain.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/** Turns a store restored from a backup into the start of a new epoch. */
public final class Restore {
  private static final int ROWS_PER_BATCH = 10_000;

  private Restore() {}

  /** Makes the same change on every node. The first leader then names the epoch. */
  public static void prepare(Store store) {
    Store.Batch batch = new Store.Batch().delete(Keys.EPOCH.of());
    Hallmarks.descend(store, batch);
    if (store.get(Keys.MUSTERED.of()) != null) {
      batch.delete(Keys.MUSTERED.of());
    }
    // Cursors may be ahead of conversations that had not been flushed, so everything is listed
    // anew. The next three are of an earlier restore. A period of retention may have been lifted
    // since, and conversations may have changed.
    for (Keys table :
        List.of(Keys.CURSOR, Keys.RECOVERY, Keys.BORROWING, Keys.UNSURE, Keys.RETENTION)) {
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
    AccountRows accounts = new AccountRows(store);
    List<ByteString> keys = new ArrayList<>();
    do {
      ByteString after = keys.isEmpty() ? ByteString.EMPTY : keys.getLast();
      keys.clear();
      accounts.forEachToken(after, key -> keys.add(key) && keys.size() < ROWS_PER_BATCH);
      AccountChange change = new AccountChange(store, 0);
      for (ByteString key : keys) {
        if (accounts.hasEnded(key)) {
          change.end(key);
        } else if (accounts.isLimited(key)) {
          change.suspend(key, AccountRows.NO_GENERATION);
        } else {
          change.suspend(key, accounts.get(Tokens.name(key)).getGeneration());
        }
      }
      Store.Batch batch = new Store.Batch();
      for (Row row : change.command().getRows().getRowsList()) {
        if (row.hasValue()) {
          batch.put(row.getKey().toByteArray(), row.getValue().toByteArray());
        } else {
          batch.delete(row.getKey().toByteArray());
        }
      }
      store.write(batch);
    } while (keys.size() == ROWS_PER_BATCH);
  }
}
