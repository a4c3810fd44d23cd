package org.lattice.platform;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store as files, which another store can take as they are. Those that arrive gather in a folder
 * of their own, where they outlast a restart. Every call blocks.
 */
public interface StoreFiles {
  /**
   * One of a store's files.
   *
   * @param fingerprint tells it from any other file with that name, in any store
   */
  record File(String name, long bytes, long fingerprint) {
    public File {
      checkArgument(name.matches("[\\w.-]+"), "a store has no file like %s", name);
    }

    /** Its name among the arrivals, once it has been accepted. */
    public String wholeName() {
      return HexFormat.of().toHexDigits(fingerprint) + "-" + name;
    }

    /** Its name until then. */
    public String partName() {
      return wholeName() + ".part";
    }
  }

  /** The files of one moment, whatever is written later. It lasts until the store is closed. */
  interface Image extends AutoCloseable {
    List<File> files();

    /** Reads a row from the files alone. */
    byte @Nullable [] get(byte[] key);

    /** Returns exactly so many bytes. */
    ByteBuffer read(File file, long position, int length);

    @Override
    void close();
  }

  /**
   * What a store takes, and leaves.
   *
   * @param spareBytes the disk's free space, less a reserve for the stores on it. May be negative,
   *     and is empty if the disk does not say
   */
  record Room(long storeBytes, Optional<Long> spareBytes) {}

  Room room();

  /** What a disk keeps free, given its largest store. */
  static long reserveBytes(long storeBytes) {
    return (1L << 30) + storeBytes;
  }

  /** The folders in which this node keeps earlier rows: set aside, or on their way to a sibling. */
  default List<String> oldData() {
    return List.of();
  }

  /** Whether files that its last compaction replaced are still there, as for an open view. */
  default boolean keepsReplacedFiles() {
    return false;
  }

  /** Flushes the store first. */
  Image image();

  /** Reads one of the store's files, if it still has it, and fails the store if that is damaged. */
  void check(String name);

  Disk arrivals();

  /**
   * Closes and empties the store. Those of its files that may be among the wanted ones join the
   * arrivals, as parts.
   */
  void vacate(List<File> wanted);

  /** Checks every block of a synced part. Gives it its whole name if it is sound, or deletes it. */
  boolean accept(File file);

  /** Makes the vacated store of accepted files. After a crash it is whole, empty or damaged. */
  void assemble(List<File> files);
}
