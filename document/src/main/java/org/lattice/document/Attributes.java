package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of attributes, sorted by key. In a format, an empty value removes its key. Their
 * order among themselves means nothing, but keeps a hash map quick when hash codes collide.
 */
public final class Attributes implements Comparable<Attributes> {
  public static final Attributes NONE = new Attributes(new byte[0], 0);

  /** The key's length and the value's, in two bytes each. */
  private static final int HEADER_BYTES = 4;

  /**
   * For each pair a header, the key and the value, in UTF-8. That is less than its weight, where
   * strings would take ten times as much.
   */
  private final byte[] pairs;

  private final int size;

  /** Takes a pair as it lies in an array: the value follows the key. */
  interface PairReader<E extends Exception> {
    void read(byte[] array, int at, int keyBytes, int valueBytes) throws E;
  }

  private Attributes(byte[] pairs, int size) {
    this.pairs = pairs;
    this.size = size;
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
    int bytes = 0;
    for (int i = 0; i < pairs.size(); i += 2) {
      checkArgument(
          i == 0 || pairs.get(i - 2).compareTo(pairs.get(i)) < 0,
          "attributes must be sorted by key, each key once");
      bytes += HEADER_BYTES + Valid.attribute(pairs.get(i), pairs.get(i + 1));
    }
    ByteBuffer packed = ByteBuffer.allocate(bytes);
    for (int i = 0; i < pairs.size(); i += 2) {
      byte[] key = pairs.get(i).getBytes(UTF_8);
      byte[] value = pairs.get(i + 1).getBytes(UTF_8);
      packed.putShort((short) key.length).putShort((short) value.length).put(key).put(value);
    }
    return new Attributes(packed.array(), pairs.size() / 2);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Their keys sort before all others. */
  boolean hasControls() {
    return isControlAt(0);
  }

  /** How many are {@link Controls}. */
  int controls() {
    int count = 0;
    for (int at = 0; isControlAt(at); at = next(at)) {
      count++;
    }
    return count;
  }

  private boolean isControlAt(int pair) {
    return pair < pairs.length && pairs[pair + HEADER_BYTES] == Controls.PREFIX;
  }

  public @Nullable String get(String key) {
    byte[] wanted = key.getBytes(UTF_8);
    for (int at = 0; at < pairs.length; at = next(at)) {
      if (Arrays.equals(pairs, at + HEADER_BYTES, valueAt(at), wanted, 0, wanted.length)) {
        return new String(pairs, valueAt(at), valueBytes(at), UTF_8);
      }
    }
    return null;
  }

  /** An immutable copy, in key order. */
  public Map<String, String> asMap() {
    ImmutableMap.Builder<String, String> map = ImmutableMap.builder();
    forEach(
        (array, at, keyBytes, valueBytes) ->
            map.put(
                new String(array, at, keyBytes, UTF_8),
                new String(array, at + keyBytes, valueBytes, UTF_8)));
    return map.buildOrThrow();
  }

  List<String> keys() {
    List<String> keys = new ArrayList<>(size);
    forEach((array, at, keyBytes, _) -> keys.add(new String(array, at, keyBytes, UTF_8)));
    return keys;
  }

  <E extends Exception> void forEach(PairReader<E> reader) throws E {
    for (int at = 0; at < pairs.length; at = next(at)) {
      reader.read(pairs, at + HEADER_BYTES, lengthAt(at), valueBytes(at));
    }
  }

  /** These attributes after a format. */
  public Attributes with(Attributes format) {
    Attributes result = merge(format, true);
    // Sharing the format's instance keeps the common case, plain text made bold, free.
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
    Attributes result = merge(other, false);
    return result.size == size ? this : result;
  }

  boolean removesAny() {
    for (int at = 0; at < pairs.length; at = next(at)) {
      if (valueBytes(at) == 0) {
        return true;
      }
    }
    return false;
  }

  /** What one item with these attributes adds towards {@link Limits#CONVERSATION_BYTES}. */
  public int weight() {
    return textBytes() + Limits.ATTRIBUTE_WEIGHT * size;
  }

  /** The keys and values in UTF-8. */
  int textBytes() {
    return pairs.length - HEADER_BYTES * size;
  }

  /** Drops the other's keys, and then adds those of its pairs that have a value, if asked to. */
  private Attributes merge(Attributes other, boolean adding) {
    ByteBuffer merged = ByteBuffer.allocate(pairs.length + other.pairs.length);
    int count = 0;
    int mine = 0;
    for (int theirs = 0; mine < pairs.length || theirs < other.pairs.length; ) {
      int order = compareKeys(mine, other, theirs);
      if (order < 0) {
        merged.put(pairs, mine, next(mine) - mine);
        count++;
      } else if (adding && other.valueBytes(theirs) > 0) {
        merged.put(other.pairs, theirs, other.next(theirs) - theirs);
        count++;
      }
      mine = order <= 0 ? next(mine) : mine;
      theirs = order >= 0 ? other.next(theirs) : theirs;
    }
    return count == 0
        ? NONE
        : new Attributes(Arrays.copyOf(merged.array(), merged.position()), count);
  }

  /** The end comes after every key. */
  private int compareKeys(int mine, Attributes other, int theirs) {
    if (mine == pairs.length || theirs == other.pairs.length) {
      return mine == pairs.length ? 1 : -1;
    }
    return Arrays.compare(
        pairs,
        mine + HEADER_BYTES,
        valueAt(mine),
        other.pairs,
        theirs + HEADER_BYTES,
        other.valueAt(theirs));
  }

  private int valueAt(int pair) {
    return pair + HEADER_BYTES + lengthAt(pair);
  }

  private int valueBytes(int pair) {
    return lengthAt(pair + Short.BYTES);
  }

  private int lengthAt(int at) {
    return pairs[at] << Byte.SIZE | Byte.toUnsignedInt(pairs[at + 1]);
  }

  private int next(int pair) {
    return valueAt(pair) + valueBytes(pair);
  }

  @Override
  public int compareTo(Attributes other) {
    return Arrays.compare(pairs, other.pairs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Attributes that && Arrays.equals(pairs, that.pairs));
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
