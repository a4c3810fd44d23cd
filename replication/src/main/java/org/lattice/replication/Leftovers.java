package org.lattice.replication;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.SettledMark;

/** A store and a log that no node runs on any longer, to be read. Every method blocks. */
public final class Leftovers implements AutoCloseable {
  private final Storage storage;
  private final LogFiles files;
  private long settledIndex;

  public Leftovers(Storage storage) {
    this.storage = storage;
    this.files = new LogFiles(storage.disk());
  }

  /**
   * Returns the index of the last entry that they know of.
   *
   * @throws StorageException if either cannot be read
   */
  public long open() {
    storage.store().open();
    settledIndex = SettledMark.recover(storage.store()).index();
    files.scan();
    return Math.max(settledIndex, files.newest().last());
  }

  public Store store() {
    return storage.store();
  }

  /** In order, the entries after an index that the store may lack. The last may be uncommitted. */
  public void forEachEntry(long afterIndex, Consumer<ByteString> visitor) {
    files.forEachPayload(Math.max(afterIndex, settledIndex), visitor);
  }

  @Override
  public void close() {
    files.close();
    storage.store().close();
  }
}
