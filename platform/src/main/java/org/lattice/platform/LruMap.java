package org.lattice.platform;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A map that forgets its least recently used entry when it is full. For one thread. Unlike Guava's
 * caches, it neither locks nor allocates on a read.
 */
public final class LruMap<K, V> extends LinkedHashMap<K, V> {
  private final int mostEntries;

  public LruMap(int mostEntries) {
    super(16, 0.75f, /* accessOrder= */ true);
    this.mostEntries = mostEntries;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > mostEntries;
  }
}
