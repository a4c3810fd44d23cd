package org.lattice.replication.log;

import java.nio.ByteBuffer;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;

/**
 * The row that says how far the store is complete. It is a new store's first row and a copied
 * store's last, so a store with rows but no mark is half a copy.
 */
public final class SettledMark {
  private static final byte[] KEY = {0, 's'};
  private static final byte[] LAST_KEY = {-1, -1, -1, -1, -1, -1, -1, -1};
  private static final byte FORMAT = 1;

  private SettledMark() {}

  /** Reads the mark of a store that has just been opened, and marks one that is new. */
  public static Position recover(Store store) {
    byte[] value = store.get(KEY);
    if (value == null) {
      store.scan(
          new byte[0],
          LAST_KEY,
          (_, _) -> {
            throw StorageException.damaged("the store is an unfinished copy", null);
          });
      write(store, Position.START);
      return Position.START;
    }
    ByteBuffer mark = ByteBuffer.wrap(value);
    Formats.check("the store", mark.get(), FORMAT);
    return new Position(mark.getLong(), mark.getInt());
  }

  public static void write(Store store, Position settled) {
    ByteBuffer mark =
        ByteBuffer.allocate(13).put(FORMAT).putLong(settled.index()).putInt(settled.term());
    store.write(new Store.Batch().put(KEY, mark.array()));
  }
}
