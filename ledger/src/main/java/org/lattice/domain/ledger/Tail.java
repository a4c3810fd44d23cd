package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.Outline;
import org.lattice.protocol.Segment;
import org.lattice.trust.crypto.Hashes;

/**
 * The segments of one conversation that the store lacks.
 *
 * <p>They wait for seconds, so every collection moves them, at a cost for each object. Most are
 * lone keystrokes: some thirty objects when decoded, and three when compacted. Each points to the
 * one before it, so adding one reads nothing that has left the processor's caches.
 */
final class Tail {
  /** Longer segments belong to busy conversations, whose tails are soon flushed. */
  private static final int MOST_COMPACTED_ENTRIES = 4;

  private final String conversation;
  private @Nullable Item newest;
  private ByteString firstHash = ByteString.EMPTY;

  /** How many of the newest have come since the last compaction. */
  private int fresh;

  /** The last of the first items that are all compacted. They never change again. */
  private @Nullable Item settled;

  /** How often it was cleared. */
  private int generation;

  /** Blocks that stand for its first items. */
  private List<Segment> joined = List.of();

  /** The making of blocks from the settled items. */
  final class Joining {
    private final int startGeneration = generation;
    private final ByteString startHash = firstHash;
    private final @Nullable Item last = settled;
    private List<Segment> blocks = List.of();

    /** For any thread. If it joins anything, the blocks are shown to {@code inspection}. */
    void join(Consumer<Segment> inspection) {
      List<Segment> parts = segments(last, 0, startHash);
      blocks = Segment.blocks(parts);
      if (blocks.size() < parts.size()) {
        blocks.forEach(inspection);
      }
    }

    void finish() {
      if (generation == startGeneration) {
        joined = blocks;
      }
    }
  }

  private static final class Item {
    final @Nullable Item previous;
    final long after;
    final int size;

    /** Null once the fields below stand for it. */
    @Nullable Segment segment;

    ByteString bytes = ByteString.EMPTY;
    int entryBytes;
    long timeMillis;
    boolean messagesOnly;
    boolean mentions;

    // The hash at its end.
    long hash0;
    long hash1;
    long hash2;
    long hash3;

    Item(@Nullable Item previous, Segment segment) {
      this.previous = previous;
      this.after = segment.after();
      this.size = segment.size();
      this.segment = segment;
    }

    void compact(Segment whole) {
      Outline outline = whole.outline();
      bytes = whole.bytes();
      entryBytes = Math.toIntExact(outline.entryBytes());
      timeMillis = outline.timeMillis();
      messagesOnly = outline.messagesOnly();
      mentions = outline.mentions();
      ByteBuffer hash = outline.endHash().asReadOnlyByteBuffer();
      hash0 = hash.getLong();
      hash1 = hash.getLong();
      hash2 = hash.getLong();
      hash3 = hash.getLong();
      segment = null;
    }

    ByteString endHash() {
      if (segment != null) {
        return segment.endHash();
      }
      ByteBuffer hash = ByteBuffer.allocate(Hashes.BYTES);
      return Stored.wrap(hash.putLong(hash0).putLong(hash1).putLong(hash2).putLong(hash3).array());
    }
  }

  Tail(String conversation) {
    this.conversation = conversation;
  }

  void add(Segment segment) {
    if (newest == null) {
      firstHash = segment.outline().afterHash();
    }
    newest = new Item(newest, segment);
    fresh++;
  }

  void clear() {
    newest = null;
    firstHash = ByteString.EMPTY;
    fresh = 0;
    settled = null;
    joined = List.of();
    generation++;
  }

  Joining startJoining() {
    return new Joining();
  }

  /** All of it, as it is to be stored. A block that {@code mayJoin} refuses stays in its parts. */
  List<Segment> blocks(Predicate<Segment> mayJoin) {
    List<Segment> stored = new ArrayList<>(1);
    for (Segment block : blocks()) {
      if (holding(block.end() - 1).after() == block.after() || mayJoin.test(block)) {
        stored.add(block);
      } else {
        after(block.after()).stream()
            .filter(part -> part.end() <= block.end())
            .forEach(stored::add);
      }
    }
    return stored;
  }

  /** All of it, joined. */
  List<Segment> blocks() {
    List<Segment> blocks = new ArrayList<>(joined);
    blocks.addAll(Segment.blocks(after(joined.isEmpty() ? 0 : joined.getLast().end())));
    return blocks;
  }

  /** The segment with the entry after a version. The newest are the quickest to find. */
  Segment holding(long version) {
    Item item = requireNonNull(newest);
    while (item.after > version) {
      item = requireNonNull(item.previous);
    }
    return segment(item, hashBefore(item, firstHash));
  }

  /** The segments that end after a version, oldest first. */
  List<Segment> after(long version) {
    return segments(newest, version, firstHash);
  }

  /** Lets go of the newest segments' decoded entries, once they have been shown. */
  @SuppressWarnings("ReferenceEquality") // Items have no other equality.
  void compact() {
    Item item = newest;
    boolean all = true;
    for (; fresh > 0; fresh--) {
      Segment segment = requireNonNull(requireNonNull(item).segment);
      if (segment.size() <= MOST_COMPACTED_ENTRIES || !segment.isDecoded()) {
        item.compact(segment);
      } else {
        all = false;
      }
      item = item.previous;
    }
    if (all && item == settled) {
      settled = newest;
    }
  }

  private List<Segment> segments(@Nullable Item last, long version, ByteString startHash) {
    List<Item> items = new ArrayList<>();
    for (Item item = last; item != null && item.after + item.size > version; item = item.previous) {
      items.add(item);
    }
    List<Segment> segments = new ArrayList<>(items.size());
    for (Item item : items.reversed()) {
      ByteString before =
          segments.isEmpty() ? hashBefore(item, startHash) : segments.getLast().endHash();
      segments.add(segment(item, before));
    }
    return segments;
  }

  private static ByteString hashBefore(Item item, ByteString startHash) {
    if (item.segment != null) {
      return item.segment.outline().afterHash();
    }
    return item.previous == null ? startHash : item.previous.endHash();
  }

  private Segment segment(Item item, ByteString afterHash) {
    if (item.segment != null) {
      return item.segment;
    }
    Outline outline =
        new Outline(
            item.after,
            afterHash,
            item.after + item.size,
            item.endHash(),
            item.timeMillis,
            item.entryBytes,
            item.messagesOnly,
            item.mentions);
    return new Segment(conversation, outline, item.bytes);
  }
}
