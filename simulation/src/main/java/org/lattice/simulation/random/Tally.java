package org.lattice.simulation.random;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts of what happened, by name. */
public final class Tally {
  private final Map<String, Long> counts = new TreeMap<>();

  public long get(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  public void addAll(Tally other) {
    other.counts.forEach(this::add);
  }

  void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  void count(String group, Enum<?> kind) {
    add(group, 1);
    add(group + ": " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '), 1);
  }
}
