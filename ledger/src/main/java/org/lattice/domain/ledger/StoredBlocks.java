package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.protocol.Pack;
import org.lattice.protocol.PlainSegment;
import org.lattice.protocol.Segment;

/**
 * The {@link Keys#BLOCK} table. A row is one block, or a {@link Pack} of several. Those who read it
 * get the same blocks either way, so each node packs when it likes.
 */
public final class StoredBlocks {
  private static final int MOST_UNPACKED_BYTES = 16 << 20;
  private static final int BLOCK_WEIGHT = 300;

  private final Store store;
  private final Commons.Stake stake;
  private final Consumer<String> written;

  /** By conversation, the pack that was read last. Most readers go on to its next block. */
  private final LinkedHashMap<String, List<Block>> unpacked = new LinkedHashMap<>();

  private long unpackedBytes;
  private long rewrites;

  /** One stored block. */
  public sealed interface Block {
    long end();

    Segment decode();

    /** As it is sent. */
    ByteString bytes();

    /** Null if that form would lose some of it. */
    @Nullable PlainSegment plain();
  }

  private record Loose(long end, ByteString bytes) implements Block {
    @Override
    public Segment decode() {
      return Stored.segment(bytes);
    }

    @Override
    public @Nullable PlainSegment plain() {
      return PlainSegment.of(bytes);
    }
  }

  private record Packed(PlainSegment plain) implements Block {
    @Override
    public long end() {
      return plain.extent().end();
    }

    @Override
    public Segment decode() {
      return plain.decode();
    }

    @Override
    public ByteString bytes() {
      return plain.encode();
    }
  }

  /** {@code written} hears of each conversation that gets a block. */
  StoredBlocks(Store store, Loop loop, Commons commons, Consumer<String> written) {
    this.store = store;
    this.stake = commons.join("unpacked blocks", MOST_UNPACKED_BYTES, loop);
    this.written = written;
  }

  int shardsOnNode() {
    return stake.shards();
  }

  /**
   * For any thread. The block with the entry after a version, and those that follow it in its row.
   * None if the store lacks it.
   */
  public static List<Block> read(Store store, String conversation, long version) {
    return row(store, conversation, version).stream().filter(one -> one.end() > version).toList();
  }

  /** The whole row with the entry after a version. */
  static List<Block> row(Store store, String conversation, long version) {
    List<Block> blocks = new ArrayList<>(1);
    store.scan(
        Keys.BLOCK.of(conversation, version + 1),
        Keys.end(Keys.BLOCK.of(conversation)),
        (key, value) -> {
          ByteString bytes = Stored.wrap(value);
          if (Pack.isPack(bytes)) {
            Pack.read(conversation, bytes).forEach(plain -> blocks.add(new Packed(plain)));
          } else {
            blocks.add(new Loose(endOf(key), bytes));
          }
          return false;
        });
    return blocks;
  }

  static long endOf(byte[] key) {
    return Keys.number(key, key.length - Long.BYTES);
  }

  /** The block with the entry after a version. */
  Block after(String conversation, long version) {
    Block known = unpackedAfter(conversation, version);
    if (known != null) {
      return known;
    }
    List<Block> row = row(store, conversation, version);
    checkState(!row.isEmpty(), "%s lacks the block after version %s", conversation, version);
    if (row.getFirst() instanceof Packed) {
      keep(conversation, row);
    }
    return row.stream().filter(block -> block.end() > version).findFirst().orElseThrow();
  }

  @Nullable Block unpackedAfter(String conversation, long version) {
    for (Block block : unpacked.getOrDefault(conversation, List.of())) {
      if (block instanceof Packed(PlainSegment plain) && block.end() > version) {
        return plain.extent().after() <= version ? block : null;
      }
    }
    return null;
  }

  void put(Segment block, Store.Batch batch) {
    batch.put(Keys.BLOCK.of(block.conversation(), block.end()), block.bytes().toByteArray());
    written.accept(block.conversation());
  }

  /** Deletes the blocks that end after a version. Any that share a pack with them come loose. */
  void dropAfter(ConversationCopy copy, long version, Store.Batch batch) {
    store.scan(
        Keys.BLOCK.of(copy.id(), version + 1),
        Keys.end(Keys.BLOCK.of(copy.id())),
        (key, _) -> {
          batch.delete(key);
          return true;
        });
    for (Block block : row(store, copy.id(), version)) {
      Segment segment = Stored.segment(block.bytes());
      copy.packedVersion = Math.min(copy.packedVersion, segment.after());
      if (block.end() <= version) {
        put(segment, batch);
      }
    }
    forget(copy.id());
  }

  /** Puts consecutive blocks in place of the whole rows that have the same versions. */
  void rewrite(ConversationCopy copy, List<Segment> blocks, Store.Batch batch) {
    long after = blocks.getFirst().after();
    store.scanSizes(
        Keys.BLOCK.of(copy.id(), after + 1),
        Keys.BLOCK.of(copy.id(), blocks.getLast().end() + 1),
        (key, _) -> batch.delete(key).size() > 0);
    blocks.forEach(block -> put(block, batch));
    copy.packedVersion = Math.min(copy.packedVersion, after);
    forget(copy.id());
  }

  /** What has been read of the conversation no longer holds. */
  void forget(String conversation) {
    unpackedBytes -= weight(unpacked.remove(conversation));
    rewrites++;
  }

  /** Rises whenever blocks are dropped. Until it does, what another thread has read still holds. */
  long rewrites() {
    return rewrites;
  }

  private void keep(String conversation, List<Block> row) {
    unpackedBytes += weight(row) - weight(unpacked.putLast(conversation, row));
    while (unpackedBytes > stake.evenPart(MOST_UNPACKED_BYTES) && unpacked.size() > 1) {
      unpackedBytes -= weight(unpacked.pollFirstEntry().getValue());
    }
  }

  private static long weight(@Nullable List<Block> row) {
    long weight = 0;
    for (Block block : row == null ? List.<Block>of() : row) {
      weight += BLOCK_WEIGHT + ((Packed) block).plain().extent().bytes();
    }
    return weight;
  }
}
