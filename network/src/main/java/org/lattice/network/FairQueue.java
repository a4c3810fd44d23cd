package org.lattice.network;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A queue in which owners take turns, so that one with many items delays only its own. */
public final class FairQueue<T> {
  private final LinkedHashMap<String, Queue<T>> lines = new LinkedHashMap<>();
  private int size;

  public void add(String owner, T item) {
    lines.computeIfAbsent(owner, _ -> new ArrayDeque<>(2)).add(item);
    size++;
  }

  public @Nullable T poll() {
    var next = lines.pollFirstEntry();
    if (next == null) {
      return null;
    }
    T item = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      lines.put(next.getKey(), next.getValue());
    }
    size--;
    return item;
  }

  public void remove(String owner, T item) {
    Queue<T> line = lines.get(owner);
    if (line != null && line.remove(item)) {
      size--;
      if (line.isEmpty()) {
        lines.remove(owner);
      }
    }
  }

  public int size() {
    return size;
  }
}
