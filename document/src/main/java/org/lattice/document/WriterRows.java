package org.lattice.document;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Writers as rows of bytes, by index. */
final class WriterRows {
  static final int ROWS_PER_CHUNK = 1024;

  private static final int NUMBER = Long.BYTES;
  private static final int BASE = NUMBER + Integer.BYTES;
  private static final int VERSION = BASE + Integer.BYTES;
  private static final int LINK = VERSION + Integer.BYTES;
  static final int ROW_BYTES = LINK + Delta.LINK_BYTES;

  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** The chunks that a frozen copy has too, and that must be copied before they are changed. */
  private final BitSet shared = new BitSet();

  /** A copy that any thread may read while these rows change. */
  WriterRows freeze() {
    WriterRows frozen = new WriterRows();
    frozen.chunks.addAll(chunks);
    shared.set(0, chunks.size());
    return frozen;
  }

  /** Replaces a row, or adds the next one. */
  void put(long id, Writers.Writer writer) {
    int index = writer.index;
    int chunk = index / ROWS_PER_CHUNK;
    if (chunk == chunks.size()) {
      chunks.add(ByteBuffer.allocate(ROWS_PER_CHUNK * ROW_BYTES));
    } else if (shared.get(chunk)) {
      shared.clear(chunk);
      chunks.set(chunk, ByteBuffer.wrap(chunks.get(chunk).array().clone()));
    }
    int at = offset(index);
    chunk(index)
        .putLong(at, id)
        .putInt(at + NUMBER, Math.toIntExact(writer.number))
        .putInt(at + BASE, writer.base)
        .putInt(at + VERSION, writer.version)
        .put(at + LINK, writer.link);
  }

  Writers.Writer get(int index) {
    Writers.Writer writer = new Writers.Writer(index);
    ByteBuffer chunk = chunk(index);
    int at = offset(index);
    writer.number = chunk.getInt(at + NUMBER);
    writer.base = chunk.getInt(at + BASE);
    writer.version = chunk.getInt(at + VERSION);
    chunk.get(at + LINK, writer.link);
    return writer;
  }

  long id(int index) {
    return chunk(index).getLong(offset(index));
  }

  private ByteBuffer chunk(int index) {
    return chunks.get(index / ROWS_PER_CHUNK);
  }

  private static int offset(int index) {
    return index % ROWS_PER_CHUNK * ROW_BYTES;
  }
}
