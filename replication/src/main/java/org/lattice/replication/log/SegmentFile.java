package org.lattice.replication.log;

import java.nio.ByteBuffer;
import org.lattice.platform.Disk;

/** A file that holds a segment, or is ready to. Its number says nothing of its place in the log. */
record SegmentFile(int number, Disk.File file) {
  static final String PREFIX = "segment-";

  private static final int FILL_BYTES = 64 << 10;

  static SegmentFile open(Disk disk, int number) {
    return new SegmentFile(number, disk.open(PREFIX + number));
  }

  /** Creates a file full of zeros, so that syncing a later write changes no metadata. */
  static SegmentFile preallocate(Disk disk, int number, int bytes) {
    SegmentFile created = open(disk, number);
    try {
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(bytes, FILL_BYTES));
      for (int offset = 0; offset < bytes; offset += zeros.capacity()) {
        created.file.write(offset, zeros.clear());
      }
      created.file.sync();
      return created;
    } catch (RuntimeException e) {
      created.delete(disk);
      throw e;
    }
  }

  String name() {
    return PREFIX + number;
  }

  void delete(Disk disk) {
    file.close();
    disk.delete(name());
  }
}
