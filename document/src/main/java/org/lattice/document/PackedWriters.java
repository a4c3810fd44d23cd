package org.lattice.document;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Idle writers, found by id. Each write over HTTP is a writer, so a conversation with a bot has
 * millions, nearly all of which are never heard from again.
 */
final class PackedWriters {
  static final int NONE = -1;

  /** Authors choose their ids, and must not be able to make them collide. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final List<String> authors;
  private final WriterRows rows = new WriterRows();

  /** An open-addressed table of each row's index plus one. */
  private int[] slots = new int[4 * WriterRows.ROWS_PER_CHUNK];

  private int count;

  /** The list has each writer's author, by index. */
  PackedWriters(List<String> authors) {
    this.authors = authors;
  }

  /** The writer's index, or {@link #NONE}. */
  int find(WriterId id) {
    for (int slot = firstSlot(id.author(), id.id()); slots[slot] != 0; slot = next(slot)) {
      int index = slots[slot] - 1;
      if (rows.id(index) == id.id() && authors.get(index).equals(id.author())) {
        return index;
      }
    }
    return NONE;
  }

  /** Replaces a row, or adds the next one. */
  void put(long id, Writers.Writer writer) {
    rows.put(id, writer);
    if (writer.index == count) {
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
    return rows.get(index);
  }

  WriterRows freeze() {
    return rows.freeze();
  }

  long weight() {
    return (long) (WriterRows.ROW_BYTES + Long.BYTES) * count + (long) Integer.BYTES * slots.length;
  }

  private void enter(int index) {
    int slot = firstSlot(authors.get(index), rows.id(index));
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
}
