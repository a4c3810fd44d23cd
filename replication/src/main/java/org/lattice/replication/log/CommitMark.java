package org.lattice.replication.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;

/**
 * The file that says how far the log was lately committed, for when the log itself cannot be read.
 * It lies outside the log's folder, and may lag. Every method blocks.
 */
public final class CommitMark implements AutoCloseable {
  private static final String FILE = "committed";
  private static final int FORMAT = 1;
  private static final int BYTES = 16 + Checksums.BYTES;

  private final Disk disk;
  private Disk.@Nullable File file;

  public CommitMark(Disk disk) {
    this.disk = disk;
  }

  /** Nothing, if there is no mark that is whole and can be read. */
  public static Optional<Position> read(Disk disk) {
    Disk.File file = disk.open(FILE);
    try {
      ByteBuffer bytes = file.read(0, BYTES);
      if (!Checksums.holds(bytes, 0, BYTES)) {
        return Optional.empty();
      }
      Formats.check("the mark of what is committed", bytes.getInt(), FORMAT);
      return Optional.of(new Position(bytes.getLong(), bytes.getInt()));
    } catch (StorageException e) {
      if (e.kind() != StorageException.Kind.UNREADABLE) {
        throw e;
      }
      return Optional.empty();
    } finally {
      file.close();
    }
  }

  /**
   * Only the first write is synced, since later ones would compete with the log's. A mark that
   * cannot be written is deleted, which lets go of a bad sector and leaves no old one behind.
   */
  public void write(Position committed) {
    ByteBuffer mark = ByteBuffer.allocate(BYTES).putInt(FORMAT);
    Checksums.seal(mark.putLong(committed.index()).putInt(committed.term()), 0);
    try {
      if (file != null) {
        file.write(0, mark.flip());
      } else {
        file = disk.open(FILE);
        file.write(0, mark.flip());
        file.sync();
      }
    } catch (StorageException _) {
      close();
      disk.delete(FILE);
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
