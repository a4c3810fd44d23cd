package org.lattice.replication.log;

import java.nio.ByteBuffer;
import java.util.List;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.replication.log.SegmentFormat.Header;
import org.lattice.replication.log.SegmentFormat.LogRecord;

/** A stretch of the log in one file. An <i>address</i> counts bytes through all the segments. */
final class Segment {
  final SegmentFile source;
  final Header header;
  final long startAddress;

  /** Where the next record goes. */
  int end = SegmentFormat.HEADER_BYTES;

  Segment(SegmentFile source, Header header, long startAddress) {
    this.source = source;
    this.header = header;
    this.startAddress = startAddress;
  }

  long endAddress() {
    return startAddress + end;
  }

  boolean isContinuedBy(Header next) {
    return next.previousSalt() == header.salt() && next.previousEnd() == end;
  }

  /** Blocks until the records are on disk. The header goes with the first of them. */
  void write(int offset, List<LogRecord> records) {
    int start = offset == SegmentFormat.HEADER_BYTES ? 0 : offset;
    int bytes = offset - start;
    for (LogRecord record : records) {
      bytes += record.bytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(bytes);
    if (start == 0) {
      SegmentFormat.putHeader(buffer, header);
    }
    for (LogRecord record : records) {
      SegmentFormat.putRecord(buffer, header.salt(), record);
    }
    source.file().write(start, buffer.flip());
    source.file().sync();
  }

  /** Blocks until a recovered tail is on disk, without the rest of its file. */
  void seal() {
    Disk.File file = source.file();
    file.truncate(end);
    // After a failed sync Linux still reads the pages back, but never writes them by itself.
    file.write(0, file.read(0, end));
    file.sync();
  }

  /**
   * @param maxBytes the distance to the next entry, which bounds the record
   */
  Entry read(long address, long maxBytes) {
    int offset = (int) (address - startAddress);
    ByteBuffer bytes = source.file().read(offset, (int) Math.min(maxBytes, end - offset));
    LogRecord record = SegmentFormat.record(bytes, 0, header.salt());
    if (record == null) {
      // Not reported as damage, which rebuilds the store: reopening the log cuts it out.
      throw StorageException.unavailable(describeDamage(offset), null);
    }
    return record.entry();
  }

  String describeDamage(int offset) {
    return "log file " + source.name() + " has a damaged record at byte " + offset;
  }
}
