package org.lattice.replication.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C that ends every header and record. */
final class Checksums {
  static final int BYTES = Integer.BYTES;

  private Checksums() {}

  /** Appends the checksum of what was put since {@code start}. */
  static void seal(ByteBuffer buffer, int start) {
    buffer.putInt(of(buffer.slice(start, buffer.position() - start)));
  }

  /** Whether the buffer has {@code length} bytes at {@code start} that end with their checksum. */
  static boolean holds(ByteBuffer buffer, int start, int length) {
    int end = start + length - BYTES;
    return length <= buffer.limit() - start
        && buffer.getInt(end) == of(buffer.slice(start, end - start));
  }

  private static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
