package org.lattice.replication;

import com.google.protobuf.ByteString;
import java.util.function.ObjLongConsumer;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.log.CommitMark;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;

/** A store and a log that no node runs on any longer, to be read. Every method blocks. */
public final class Leftovers implements AutoCloseable {
  private final Storage storage;
  private final LogFiles files;
  private Position settled = Position.START;

  public Leftovers(Storage storage) {
    this.storage = storage;
    this.files = new LogFiles(storage.disk());
  }

  /** Throws {@link StorageException} if either cannot be read. */
  public void open() {
    storage.store().open();
    settled = SettledMark.recover(storage.store());
    files.scan();
  }

  public long lastIndex() {
    return Math.max(settled.index(), files.newest().last());
  }

  /** The store is complete up to this entry. */
  public long settledIndex() {
    return settled.index();
  }

  /** The entries up to this one were surely committed. Later ones may have been. */
  public long committedIndex() {
    long marked = CommitMark.read(storage.beside()).map(Position::index).orElse(0L);
    return Math.max(settled.index(), marked);
  }

  public int lastTerm() {
    return Math.max(settled.term(), files.lastTerm());
  }

  /** False if entries are missing between the store and the log, as when the store was lost. */
  public boolean isWhole() {
    return lastIndex() == settled.index() || files.newest().first() <= settled.index();
  }

  public Store store() {
    return storage.store();
  }

  /**
   * In order, the entries that the store may lack, with their indexes. The last may be uncommitted.
   */
  public void forEachEntry(ObjLongConsumer<ByteString> visitor) {
    files.forEachPayload(settled.index(), visitor);
  }

  @Override
  public void close() {
    files.close();
    storage.store().close();
  }
}
