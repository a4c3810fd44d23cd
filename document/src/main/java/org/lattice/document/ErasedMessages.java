package org.lattice.document;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A conversation's erased messages, and the spans of its history that are to be {@linkplain Blanks
 * blank} for that. Immutable.
 *
 * @param spans the version before each, and its last. No two touch
 * @param messages each with the last version in which its edits are erased
 */
public record ErasedMessages(
    ImmutableSortedMap<Long, Long> spans, ImmutableSortedMap<Long, Long> messages) {
  public static final ErasedMessages NONE =
      new ErasedMessages(ImmutableSortedMap.of(), ImmutableSortedMap.of());

  // Each erasure has every member read all the spans, and hold them in memory.
  public static final int MOST_MESSAGES = 50_000;
  public static final int MOST_VERSIONS = 1_000_000;
  public static final int MOST_SPANS = 10_000;

  private static final int PAIR_BYTES = 56;

  public boolean covers(long version) {
    Map.Entry<Long, Long> span = spans.lowerEntry(version);
    return span != null && version <= span.getValue();
  }

  /** Whether they cover any version up to this one. */
  public boolean reach(long version) {
    return spans.lowerKey(version) != null;
  }

  /** Whether what a version did to a message is erased. */
  public boolean covers(long version, long message) {
    return version <= through(message) && covers(version);
  }

  /** The version of the last {@link ErasureMark}, or 0. */
  public long mark() {
    Map.Entry<Long, Long> last = spans.lastEntry();
    return last == null ? 0 : last.getValue() + 1;
  }

  /** Whether marks could have left it so. */
  public boolean isSound() {
    long versions = 0;
    long end = -1;
    for (Map.Entry<Long, Long> span : spans.entrySet()) {
      if (span.getKey() <= end
          || span.getValue() <= span.getKey()
          || span.getValue() > Limits.VERSIONS) {
        return false;
      }
      end = span.getValue();
      versions += end - span.getKey();
    }
    return versions <= MOST_VERSIONS
        && spans.size() <= MOST_SPANS
        && messages.size() <= MOST_MESSAGES;
  }

  long through(long message) {
    return requireNonNullElse(messages.get(message), 0L);
  }

  ErasedMessages with(long after, long through, List<Long> ids) {
    Map.Entry<Long, Long> earlier = spans.floorEntry(after);
    long start = earlier != null && earlier.getValue() >= after ? earlier.getKey() : after;
    Map<Long, Long> allSpans = new TreeMap<>(spans.headMap(start));
    allSpans.put(start, through);
    Map<Long, Long> all = new TreeMap<>(messages);
    ids.forEach(id -> all.put(id, through));
    return new ErasedMessages(ImmutableSortedMap.copyOf(allSpans), ImmutableSortedMap.copyOf(all));
  }

  long weight() {
    return (long) PAIR_BYTES * (spans.size() + messages.size());
  }

  void writeTo(CodedOutputStream out) throws IOException {
    for (Map<Long, Long> pairs : List.of(spans, messages)) {
      out.writeUInt32NoTag(pairs.size());
      for (Map.Entry<Long, Long> pair : pairs.entrySet()) {
        out.writeUInt64NoTag(pair.getKey());
        out.writeUInt64NoTag(pair.getValue());
      }
    }
  }

  static ErasedMessages readFrom(CodedInputStream in) throws IOException {
    return new ErasedMessages(readPairs(in), readPairs(in));
  }

  private static ImmutableSortedMap<Long, Long> readPairs(CodedInputStream in) throws IOException {
    ImmutableSortedMap.Builder<Long, Long> pairs = ImmutableSortedMap.naturalOrder();
    for (int left = in.readUInt32(); left > 0; left--) {
      pairs.put(in.readUInt64(), in.readUInt64());
    }
    return pairs.buildOrThrow();
  }
}
