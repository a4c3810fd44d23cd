package org.lattice.replication.log;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.lattice.replication.log.SegmentFormat.LogRecord;

/** Every intact entry in one of the log's files, also those from its earlier uses. */
public final class LeftEntries {
  /** No log gets so far. It spares most offsets a checksum. */
  private static final long MOST_INDEX = 1L << 48;

  private static final int INDEX_OFFSET = Long.BYTES + Integer.BYTES;

  private LeftEntries() {}

  public static boolean isLogFile(String name) {
    return name.startsWith(SegmentFile.PREFIX);
  }

  public static void forEach(ByteBuffer file, Consumer<ByteString> visitor) {
    for (int at = 0; at + SegmentFormat.RECORD_HEAD_BYTES < file.limit(); ) {
      long index = file.getLong(at + INDEX_OFFSET);
      LogRecord record =
          index > 0 && index < MOST_INDEX ? SegmentFormat.record(file, at, file.getLong(at)) : null;
      ByteString payload = record == null ? null : record.entry().payload();
      if (payload != null) {
        visitor.accept(payload);
      }
      at += record == null ? 1 : record.bytes();
    }
  }
}
