package org.lattice.replication.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A segment is a header and then records, each ending with its checksum. Files are reused without
 * being cleared, so every record starts with the random salt of its header.
 */
final class SegmentFormat {
  static final int HEADER_BYTES = 40 + Checksums.BYTES;

  /** Salt, length, index, term and commit index. */
  static final int RECORD_HEAD_BYTES = 32;

  private static final int MAGIC = 0x4c4c4f47; // "LLOG"
  private static final int FORMAT = 1;
  private static final int NO_PAYLOAD = -1;
  private static final int MAX_PAYLOAD_BYTES = 1 << 30;

  /**
   * @param sequence orders the segments
   * @param previousSalt with {@code previousEnd}, the exact point that this segment continues
   */
  record Header(long sequence, long salt, long previousSalt, long previousEnd) {}

  /**
   * @param commitIndex what the node knew to be committed when it appended the entry
   */
  record LogRecord(Entry entry, long commitIndex) {
    int bytes() {
      return RECORD_HEAD_BYTES + entry.payloadBytes() + Checksums.BYTES;
    }
  }

  private SegmentFormat() {}

  static void putHeader(ByteBuffer buffer, Header header) {
    int start = buffer.position();
    buffer.putInt(MAGIC).putInt(FORMAT).putLong(header.sequence).putLong(header.salt);
    buffer.putLong(header.previousSalt).putLong(header.previousEnd);
    Checksums.seal(buffer, start);
  }

  static @Nullable Header header(String name, ByteBuffer file) {
    if (!Checksums.holds(file, 0, HEADER_BYTES) || file.getInt(0) != MAGIC) {
      return null;
    }
    Formats.check("log segment " + name, file.getInt(4), FORMAT);
    return new Header(file.getLong(8), file.getLong(16), file.getLong(24), file.getLong(32));
  }

  static void putRecord(ByteBuffer buffer, long salt, LogRecord record) {
    int start = buffer.position();
    ByteString payload = record.entry.payload();
    buffer.putLong(salt).putInt(payload == null ? NO_PAYLOAD : payload.size());
    buffer.putLong(record.entry.index()).putInt(record.entry.term()).putLong(record.commitIndex);
    if (payload != null) {
      payload.copyTo(buffer);
    }
    Checksums.seal(buffer, start);
  }

  /** The size that the record at an offset claims to have, or 0 if none starts there. */
  static int recordBytes(ByteBuffer buffer, int offset, long salt) {
    if (buffer.limit() - offset < RECORD_HEAD_BYTES || buffer.getLong(offset) != salt) {
      return 0;
    }
    int length = buffer.getInt(offset + 8);
    boolean possible = length >= NO_PAYLOAD && length <= MAX_PAYLOAD_BYTES;
    return possible ? RECORD_HEAD_BYTES + Math.max(0, length) + Checksums.BYTES : 0;
  }

  /** The intact record at an offset, if there is one. Its payload shares the buffer. */
  static @Nullable LogRecord record(ByteBuffer buffer, int offset, long salt) {
    int bytes = recordBytes(buffer, offset, salt);
    if (bytes == 0 || !Checksums.holds(buffer, offset, bytes)) {
      return null;
    }
    int length = buffer.getInt(offset + 8);
    ByteString payload =
        length == NO_PAYLOAD
            ? null
            : UnsafeByteOperations.unsafeWrap(buffer.slice(offset + RECORD_HEAD_BYTES, length));
    Entry entry = new Entry(buffer.getLong(offset + 12), buffer.getInt(offset + 20), payload);
    return new LogRecord(entry, buffer.getLong(offset + 24));
  }
}
