package org.lattice.replication.copy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A dump is a preamble, which ends in the tag of the store's format, and then blocks. Each is a
 * length, a checksum and a {@code DumpBlock}. The checksum covers the one before it, so blocks
 * cannot be lost or swapped unnoticed.
 */
final class DumpFormat {
  static final ByteString MAGIC = ByteString.copyFromUtf8("lattice store\n");
  static final int PREAMBLE_BYTES = MAGIC.size() + Integer.BYTES;
  static final int BLOCK_HEAD_BYTES = 2 * Integer.BYTES;

  /** Enough for a block's first tag and length. */
  static final int FIELD_HEAD_BYTES = 6;

  /** The keys below it are the log's own. */
  static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[] {1});

  private DumpFormat() {}

  /** A field of a Protobuf message, which shares its bytes with the value. */
  static ByteString field(int number, ByteString value) {
    return fieldHead(number, value.size()).concat(value);
  }

  private static ByteString fieldHead(int number, int length) {
    byte[] head = new byte[CodedOutputStream.computeUInt32Size(number, length)];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(head);
      out.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(head);
  }

  static int checksum(int previous, ByteString block) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(previous).flip());
    block.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }
}
