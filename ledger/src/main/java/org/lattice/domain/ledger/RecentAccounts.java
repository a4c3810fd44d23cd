package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;

/**
 * The rows of accounts and tokens that a loop has read last. A call checks its token several times,
 * and a page makes a dozen calls. Only that loop writes those rows, and other threads read past
 * this.
 */
final class RecentAccounts {
  private static final int MOST_ROWS = 2048;
  private static final byte ACCOUNTS = Keys.ACCOUNT.of()[0];
  private static final byte TOKENS = Keys.TOKEN.of()[0];

  private final Store store;
  private final Map<ByteString, byte[]> recent = new LruMap<>(MOST_ROWS);

  /** Null until the loop has shown itself, by applying an entry. */
  private volatile @Nullable Thread owner;

  RecentAccounts(Store store) {
    this.store = store;
  }

  void claim() {
    if (owner == null) {
      owner = Thread.currentThread();
    }
  }

  byte @Nullable [] get(byte[] key) {
    return isKept(key) && Thread.currentThread().equals(owner)
        ? recent.computeIfAbsent(ByteString.copyFrom(key), _ -> store.get(key))
        : store.get(key);
  }

  /** Nothing may be read from here until the batch has been written, or dropped. */
  void forget(Store.Batch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (isKept(batch.key(i))) {
        recent.remove(Stored.wrap(batch.key(i)));
      }
    }
  }

  private static boolean isKept(byte[] key) {
    return key[0] == ACCOUNTS || key[0] == TOKENS;
  }
}
