package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable set of attributes, sorted by key. In a format, an empty value removes its key. */
public final class Attributes {
  public static final Attributes NONE = new Attributes(new String[0], 0);

  /** Key, value, key, value. */
  private final String[] pairs;

  private final int weight;

  private Attributes(String[] pairs, int weight) {
    this.pairs = pairs;
    this.weight = weight;
  }

  public static Attributes of(String key, String value) {
    return ofSorted(List.of(key, value));
  }

  public static Attributes of(Map<String, String> attributes) {
    List<String> pairs = new ArrayList<>();
    new TreeMap<>(attributes).forEach((key, value) -> pairs.addAll(List.of(key, value)));
    return ofSorted(pairs);
  }

  /** Takes keys and values by turns. */
  static Attributes ofSorted(List<String> pairs) {
    if (pairs.isEmpty()) {
      return NONE;
    }
    int weight = 0;
    for (int i = 0; i < pairs.size(); i += 2) {
      checkArgument(
          i == 0 || pairs.get(i - 2).compareTo(pairs.get(i)) < 0,
          "attributes must be sorted by key, each key once");
      weight += Limits.ATTRIBUTE_WEIGHT + Valid.attribute(pairs.get(i), pairs.get(i + 1));
    }
    return new Attributes(pairs.toArray(String[]::new), weight);
  }

  public int size() {
    return pairs.length / 2;
  }

  public boolean isEmpty() {
    return pairs.length == 0;
  }

  public @Nullable String get(String key) {
    for (int i = 0; i < size(); i++) {
      if (key(i).equals(key)) {
        return value(i);
      }
    }
    return null;
  }

  /** An immutable copy, in key order. */
  public Map<String, String> asMap() {
    ImmutableMap.Builder<String, String> map = ImmutableMap.builder();
    for (int i = 0; i < size(); i++) {
      map.put(key(i), value(i));
    }
    return map.buildOrThrow();
  }

  /** These attributes after a format. */
  public Attributes with(Attributes format) {
    List<String> merged = new ArrayList<>();
    int mine = 0;
    for (int i = 0; i < format.size(); i++) {
      for (; mine < size() && key(mine).compareTo(format.key(i)) <= 0; mine++) {
        if (!key(mine).equals(format.key(i))) {
          copyPair(mine, merged);
        }
      }
      if (!format.value(i).isEmpty()) {
        format.copyPair(i, merged);
      }
    }
    for (; mine < size(); mine++) {
      copyPair(mine, merged);
    }
    // Sharing the format's instance keeps the common case, plain text made bold, free.
    Attributes result = ofSorted(merged);
    return result.equals(format) ? format : result;
  }

  /** A format that turns these attributes into the others. */
  Attributes formatTo(Attributes others) {
    if (isEmpty()) {
      return others;
    }
    Map<String, String> format = new TreeMap<>(others.asMap());
    asMap().keySet().forEach(key -> format.putIfAbsent(key, ""));
    return of(format);
  }

  /** These attributes less the keys of {@code other}. */
  Attributes without(Attributes other) {
    List<String> kept = new ArrayList<>();
    for (int i = 0; i < size(); i++) {
      if (other.get(key(i)) == null) {
        copyPair(i, kept);
      }
    }
    return kept.size() == pairs.length ? this : ofSorted(kept);
  }

  boolean removesAny() {
    for (int i = 0; i < size(); i++) {
      if (value(i).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  String key(int index) {
    return pairs[2 * index];
  }

  String value(int index) {
    return pairs[2 * index + 1];
  }

  /** What one item with these attributes adds towards {@link Limits#CONVERSATION_BYTES}. */
  int weight() {
    return weight;
  }

  /** The keys and values in UTF-8. */
  int textBytes() {
    return weight - Limits.ATTRIBUTE_WEIGHT * size();
  }

  private void copyPair(int index, List<String> target) {
    target.add(key(index));
    target.add(value(index));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Attributes that
            && weight == that.weight
            && Arrays.equals(pairs, that.pairs));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(pairs);
  }

  @Override
  public String toString() {
    return asMap().toString();
  }
}
