package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Pack;
import org.lattice.protocol.PlainSegment;

/** One job of the {@link Packer}, for any thread. It reads the store, and prepares one batch. */
final class Packing {
  /** In bytes of entries. That takes some milliseconds. */
  private static final int MOST_WORK = 1 << 20;

  /** Bounds the rows that the loop must then delete at once. */
  private static final int ROW_WORK = 2 << 10;

  /** A block with entries this large, and this many times as much in all, would hardly shrink. */
  private static final int PASTE_BYTES = 1 << 10;

  private static final int PASTES = 16;

  private final Store store;
  private long work;

  final Store.Batch batch = new Store.Batch();

  /** By conversation, how far the batch has dealt with its history. */
  final Map<String, Long> reached = new LinkedHashMap<>();

  final List<String> unfinished = new ArrayList<>();
  long versions;
  long savedBytes;

  /**
   * @param block null if the row is a pack
   */
  private record Row(ByteString value, Pack.Extent extent, @Nullable PlainSegment block) {}

  Packing(Store store) {
    this.store = store;
  }

  void run(List<String> conversations) {
    for (String id : conversations) {
      byte[] row = work < MOST_WORK ? store.get(Keys.CONVERSATION.of(id)) : null;
      if (row != null) {
        pack(id, Stored.parse(ConversationRow.parser(), row));
      }
      if (work >= MOST_WORK) {
        unfinished.add(id);
      }
    }
  }

  private void pack(String id, ConversationRow stored) {
    long from = stored.getPackedVersion();
    if (from >= stored.getVersion()) {
      return;
    }
    List<Group> groups = new ArrayList<>();
    store.scan(
        Keys.BLOCK.of(id, Pack.earliestWithRoom(from)),
        Keys.BLOCK.of(id, stored.getVersion() + 1),
        (key, value) -> {
          long end = StoredBlocks.endOf(key);
          ByteString bytes = Stored.wrap(value);
          if (Pack.isPack(bytes)) {
            groups.add(new Group(new Row(bytes, Pack.extent(bytes), null)));
          } else if (end > from) {
            addBlock(groups, bytes);
          }
          if (end > from) {
            reached.put(id, end);
            work += ROW_WORK;
          }
          return work < MOST_WORK;
        });
    joined(groups).forEach(group -> replace(id, group));
  }

  private void addBlock(List<Group> groups, ByteString bytes) {
    PlainSegment block = PlainSegment.of(bytes);
    work += block == null ? bytes.size() : block.extent().bytes();
    if (block != null
        && block.extent().bytes() < PASTE_BYTES * Math.max(PASTES, block.extent().entries())) {
      Group next = new Group(new Row(bytes, block.extent(), block));
      if (groups.isEmpty() || groups.getLast().isOnePack() || !groups.getLast().take(next)) {
        groups.add(next);
      }
    }
  }

  /**
   * A pack takes in what follows it only once that is half its own size. So a history that grows by
   * a line a day ends in a few small packs, and each entry is packed a few times, not once a day.
   */
  private static List<Group> joined(List<Group> groups) {
    List<Group> joined = new ArrayList<>();
    for (Group group : groups) {
      Group last = group;
      while (!joined.isEmpty()
          && joined.getLast().extent.entries() <= 2 * last.extent.entries()
          && joined.getLast().take(last)) {
        last = joined.removeLast();
      }
      joined.add(last);
    }
    return joined;
  }

  private void replace(String id, Group group) {
    if (group.isOnePack()) {
      return;
    }
    List<Row> rows = group.rows;
    List<PlainSegment> blocks = new ArrayList<>();
    for (Row row : rows) {
      blocks.addAll(row.block() == null ? Pack.read(id, row.value()) : List.of(row.block()));
      work += row.block() == null ? row.extent().bytes() : 0;
    }
    ByteString pack = Pack.of(blocks);
    if (pack == null) {
      return;
    }
    for (Row row : rows) {
      versions += row.block() == null ? 0 : row.extent().entries();
      savedBytes += row.value().size();
    }
    savedBytes -= pack.size();
    rows.subList(0, rows.size() - 1)
        .forEach(row -> batch.delete(Keys.BLOCK.of(id, row.extent().end())));
    batch.put(Keys.BLOCK.of(id, group.extent.end()), pack.toByteArray());
  }

  /** Consecutive rows that are to be one pack. */
  private static final class Group {
    final List<Row> rows = new ArrayList<>();
    Pack.Extent extent;

    Group(Row first) {
      rows.add(first);
      extent = first.extent();
    }

    boolean isOnePack() {
      return rows.size() == 1 && rows.getFirst().block() == null;
    }

    /** Returns false if there is no room. */
    boolean take(Group next) {
      if (!extent.hasRoomFor(next.extent)) {
        return false;
      }
      rows.addAll(next.rows);
      extent = extent.then(next.extent);
      return true;
    }
  }
}
