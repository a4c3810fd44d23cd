package org.lattice.domain.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;

/**
 * A queue in which senders take turns by bytes: a deficit round robin. A large packet saves up its
 * sender's turns, so a small one waits behind few of them.
 */
final class Turns<T extends Turns.Item> {
  private static final int TURN_BYTES = 4 << 10;

  private final Int2ObjectMap<Line<T>> lines = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Line<T>> waiting = new ArrayDeque<>();

  interface Item {
    int sender();

    int bytes();
  }

  private static final class Line<T> {
    final ArrayDeque<T> items = new ArrayDeque<>(2);
    long savedBytes = TURN_BYTES;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void add(T item) {
    Line<T> line = lines.get(item.sender());
    if (line == null) {
      line = new Line<>();
      lines.put(item.sender(), line);
      waiting.add(line);
    }
    line.items.add(item);
  }

  /** The oldest of the sender whose turn it is. */
  T first() {
    return waiting.getFirst().items.getFirst();
  }

  T remove() {
    while (waiting.getFirst().savedBytes < first().bytes()) {
      waiting.getFirst().savedBytes += TURN_BYTES;
      waiting.add(waiting.remove());
    }
    Line<T> line = waiting.getFirst();
    T item = line.items.remove();
    line.savedBytes -= item.bytes();
    if (line.items.isEmpty()) {
      waiting.remove();
      lines.remove(item.sender());
    }
    return item;
  }
}
