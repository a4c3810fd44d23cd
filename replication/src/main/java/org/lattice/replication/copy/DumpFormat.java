package org.lattice.replication.copy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A dump is a preamble and then blocks. Each is a length, a checksum and a {@code DumpBlock}. The
 * checksum covers the one before it, so blocks cannot be lost or swapped unnoticed.
 */
final class DumpFormat {
  static final ByteString MAGIC = ByteString.copyFromUtf8("lattice store\n");
  static final int FORMAT = 1;
  static final int PREAMBLE_BYTES = MAGIC.size() + Integer.BYTES;
  static final int BLOCK_HEAD_BYTES = 2 * Integer.BYTES;
  static final int MAX_BLOCK_BYTES = 256 << 20;

  /** The keys below it are the log's own. */
  static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[] {1});

  private DumpFormat() {}

  static int checksum(int previous, ByteString block) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(previous).flip());
    block.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }
}
