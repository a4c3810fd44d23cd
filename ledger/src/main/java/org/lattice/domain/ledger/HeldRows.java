package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.NotHeldException;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;

/**
 * The store as one shard may see it. After a split both sides have every row, and each deletes the
 * other's in the background. Until then a scan skips those, and to read or write one by its key is
 * an error. The keys that it holds do not change while it is open.
 */
final class HeldRows implements Store {
  private static final int SHED_BYTES_PER_STEP = 1 << 20;
  private static final int BYTES_PER_ROW = 200;
  private static final byte[] FIRST_KEY = {1};
  private static final byte[] LAST_KEY = {-1};

  /** Is there while rows that were shed still lie in the store's files. */
  private static final byte[] BLOATED = Keys.SHEDDING.of(0L);

  private final Store all;
  private final String domain;
  private final int shard;
  private KeyRange keys = KeyRange.ALL;
  private long epochBase;
  private boolean whole = true;
  private boolean shedding;

  HeldRows(Store all, String domain, int shard) {
    this.all = all;
    this.domain = domain;
    this.shard = shard;
  }

  /** What makes a store hold these keys alone. */
  static Batch narrowing(Holding holding) {
    return new Batch()
        .put(Keys.HOLDING.of(), holding.toByteArray())
        .put(Keys.SHEDDING.of(), FIRST_KEY);
  }

  static boolean isBloated(Store store) {
    return store.get(Keys.SHEDDING.of()) != null || store.get(BLOATED) != null;
  }

  static KeyRange keysOf(Store store, int shard) {
    byte[] row = store.get(Keys.HOLDING.of());
    if (row != null) {
      return KeyRange.of(Stored.parse(Holding.parser(), row));
    }
    // Any other shard was made by a split, so an empty store of it has lost its conversations.
    return shard == ShardMap.ROOT ? KeyRange.ALL : KeyRange.NONE;
  }

  /** {@code aside} must not call back once the store is closed. */
  void open(Worker aside) {
    byte[] row = all.get(Keys.HOLDING.of());
    keys = keysOf(all, shard);
    if (row != null) {
      Holding holding = Stored.parse(Holding.parser(), row);
      checkState(
          holding.getShard() == shard,
          "the folder of shard %s holds the data of shard %s",
          shard,
          holding.getShard());

      epochBase = holding.getEpochBase();
    }
    whole = keys.equals(KeyRange.ALL);
    shed(aside, all.get(Keys.SHEDDING.of()));
  }

  /** Gives back the space of what has been deleted, after a restart if need be. */
  void shrink() {
    all.write(new Batch().put(BLOATED, Keys.NOTHING));
    all.compact(new Batch().delete(BLOATED));
  }

  KeyRange keys() {
    return keys;
  }

  Holding holding() {
    return keys.heldBy(shard).toBuilder().setEpochBase(epochBase).build();
  }

  boolean isWhole() {
    return whole;
  }

  boolean isShedding() {
    return shedding;
  }

  boolean holds(String conversation) {
    return whole || keys.contains(ShardKey.of(conversation, domain));
  }

  boolean holdsRow(byte[] key) {
    if (whole) {
      return true;
    }
    long shardKey = Keys.ownerOf(key[0]).shardKey(key, domain);
    return shardKey == Owner.EVERY_SHARD || keys.contains(shardKey);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    check(key);
    return all.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    all.scan(
        from, to, shedding ? (key, value) -> !holdsRow(key) || visitor.visit(key, value) : visitor);
  }

  @Override
  public void scanSizes(byte[] from, byte[] to, SizeVisitor visitor) {
    all.scanSizes(from, to, (key, size) -> !holdsRow(key) || visitor.visit(key, size));
  }

  @Override
  public void write(Batch batch) {
    for (int i = 0; !whole && i < batch.size(); i++) {
      check(batch.key(i));
    }
    all.write(batch);
  }

  private void check(byte[] key) {
    if (!holdsRow(key)) {
      throw new NotHeldException();
    }
  }

  /** Only the finding is done aside, so that nothing is written once the store is closed. */
  private void shed(Worker aside, byte @Nullable [] from) {
    shedding = from != null;
    if (from == null) {
      if (all.get(BLOATED) != null) {
        all.compact(new Batch().delete(BLOATED));
      }
      return;
    }
    Batch batch = new Batch();
    AtomicReference<byte @Nullable []> next = new AtomicReference<>();
    aside.submit(
        () -> next.set(findOthers(from, batch)),
        () -> {
          byte[] rest = next.get();
          byte[] progress = Keys.SHEDDING.of();
          all.write(
              rest == null
                  ? batch.delete(progress).put(BLOATED, Keys.NOTHING)
                  : batch.put(progress, rest));
          shed(aside, rest);
        },
        failure -> {
          // The log hears of a failed store from the store itself, and opens it again.
          if (!(failure instanceof StorageException)) {
            throw failure;
          }
        });
  }

  /** Returns where to go on, or null at the end. */
  private byte @Nullable [] findOthers(byte[] from, Batch deletions) {
    AtomicReference<byte @Nullable []> next = new AtomicReference<>();
    long[] bytes = {0};
    all.scanSizes(
        from,
        LAST_KEY,
        (key, size) -> {
          if (!holdsRow(key)) {
            deletions.delete(key);
          }
          bytes[0] += BYTES_PER_ROW + (long) size;
          if (bytes[0] >= SHED_BYTES_PER_STEP) {
            next.set(Keys.next(key));
          }
          return next.get() == null;
        });
    return next.get();
  }
}
