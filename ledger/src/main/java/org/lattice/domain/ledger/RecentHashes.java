package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.Segment;

/**
 * The history hashes of recent blocks, without their entries. A host that has fallen behind is sent
 * deltas with bases all over its recent history, and must not decode a block for each.
 */
final class RecentHashes {
  private static final int MOST_BLOCKS = 8192;
  static final int MOST_BYTES = 8 << 20;

  /** Smaller blocks are cheap to decode again, and would crowd out those that are not. */
  private static final int LEAST_ENTRY_BYTES = 8 << 10;

  private static final int HASH_BYTES = 32;

  /** The hashes from each place on. */
  private final TreeMap<Place, ByteString> blocks =
      new TreeMap<>(Comparator.comparing(Place::conversation).thenComparingLong(Place::version));

  private final ArrayDeque<Place> oldestFirst = new ArrayDeque<>();
  private long bytes;

  private record Place(String conversation, long version) {}

  void add(Segment segment, long mostBytes) {
    Place place = new Place(segment.conversation(), segment.after());
    if (segment.entryBytes() < LEAST_ENTRY_BYTES || blocks.containsKey(place)) {
      return;
    }
    byte[] hashes = new byte[segment.size() * HASH_BYTES];
    for (int i = 0; i < segment.size(); i++) {
      segment.hashAt(segment.after() + i).copyTo(hashes, i * HASH_BYTES);
    }
    blocks.put(place, Stored.wrap(hashes));
    oldestFirst.add(place);
    bytes += hashes.length;
    while (blocks.size() > MOST_BLOCKS || bytes > mostBytes) {
      bytes -= requireNonNull(blocks.remove(oldestFirst.remove())).size();
    }
  }

  @Nullable ByteString find(String conversation, long version) {
    Map.Entry<Place, ByteString> block = blocks.floorEntry(new Place(conversation, version));
    if (block == null || !block.getKey().conversation().equals(conversation)) {
      return null;
    }
    long offset = (version - block.getKey().version()) * HASH_BYTES;
    ByteString hashes = block.getValue();
    return offset < hashes.size()
        ? hashes.substring((int) offset, (int) offset + HASH_BYTES)
        : null;
  }

  void clear() {
    blocks.clear();
    oldestFirst.clear();
    bytes = 0;
  }
}
