package org.lattice.platform;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One folder of files. Any thread may call, calls block, and failures are {@link
 * StorageException}s. A power loss keeps any subset of the sectors written since a file's last
 * sync.
 */
public interface Disk {
  /** The unit that a disk writes whole or not at all. */
  int SECTOR_BYTES = 512;

  /** The names of the files, sorted. */
  List<String> list();

  /** Opens a file, creating it durably if it is missing. */
  File open(String name);

  /** Deletes a closed file durably. */
  void delete(String name);

  /** An open file. */
  interface File {
    long size();

    /** Returns {@code length} bytes, or fewer if the file ends first. */
    ByteBuffer read(long position, int length);

    /** Writes all of the remaining bytes, extending the file if need be. */
    void write(long position, ByteBuffer bytes);

    /** Shortens the file. A power loss may undo that. */
    void truncate(long size);

    /** If it fails, what was written may stay readable and yet never reach the disk. */
    void sync();

    void close();
  }
}
