package org.lattice.document;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Writers as rows of bytes, by index. Each write over HTTP is a writer, so a conversation with a
 * bot has millions, nearly all of which are never heard from again.
 */
final class PackedWriters {
  static final int NONE = -1;

  private static final int ROWS_PER_CHUNK = 1024;
  private static final int NUMBER = Long.BYTES;
  private static final int BASE = NUMBER + Integer.BYTES;
  private static final int VERSION = BASE + Integer.BYTES;
  private static final int LINK = VERSION + Integer.BYTES;
  private static final int ROW_BYTES = LINK + Delta.LINK_BYTES;

  /** Authors choose their ids, and must not be able to make them collide. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final List<String> authors;
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** An open-addressed table of each row's index plus one. */
  private int[] slots = new int[4 * ROWS_PER_CHUNK];

  private int count;

  /** The list has each writer's author, by index. */
  PackedWriters(List<String> authors) {
    this.authors = authors;
  }

  /** The writer's index, or {@link #NONE}. */
  int find(WriterId id) {
    for (int slot = firstSlot(id.author(), id.id()); slots[slot] != 0; slot = next(slot)) {
      int index = slots[slot] - 1;
      if (id(index) == id.id() && authors.get(index).equals(id.author())) {
        return index;
      }
    }
    return NONE;
  }

  /** Replaces a row, or adds the next one. */
  void put(long id, Writers.Writer writer) {
    int index = writer.index;
    if (index == chunks.size() * ROWS_PER_CHUNK) {
      chunks.add(ByteBuffer.allocate(ROWS_PER_CHUNK * ROW_BYTES));
    }
    int at = offset(index);
    chunk(index)
        .putLong(at, id)
        .putInt(at + NUMBER, Math.toIntExact(writer.number))
        .putInt(at + BASE, writer.base)
        .putInt(at + VERSION, writer.version)
        .put(at + LINK, writer.link);
    if (index == count) {
      if (2 * count == slots.length) {
        slots = new int[2 * slots.length];
        for (int i = 0; i < count; i++) {
          enter(i);
        }
      }
      enter(count++);
    }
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

  int count() {
    return count;
  }

  long id(int index) {
    return chunk(index).getLong(offset(index));
  }

  long weight() {
    return (long) (ROW_BYTES + Long.BYTES) * count + (long) Integer.BYTES * slots.length;
  }

  private void enter(int index) {
    int slot = firstSlot(authors.get(index), id(index));
    while (slots[slot] != 0) {
      slot = next(slot);
    }
    slots[slot] = index + 1;
  }

  private int firstSlot(String author, long id) {
    long mixed = id * multiplier + author.hashCode();
    mixed = (mixed ^ (mixed >>> Integer.SIZE)) * multiplier;
    return (int) (mixed >>> Integer.SIZE) & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private ByteBuffer chunk(int index) {
    return chunks.get(index / ROWS_PER_CHUNK);
  }

  private static int offset(int index) {
    return index % ROWS_PER_CHUNK * ROW_BYTES;
  }
}
