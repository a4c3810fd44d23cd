package org.lattice.domain.backup;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import org.lattice.domain.ledger.Checkpoints;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Store;

/** Completes the stores of a backup of {@link Changes} from earlier backups, the latest first. */
final class Stubs {
  private final String domain;
  private final ShardMap map;
  private final IntFunction<Store> stores;

  Stubs(String domain, ShardMap map, IntFunction<Store> stores) {
    this.domain = domain;
    this.map = map;
    this.stores = stores;
  }

  /** Takes rows of a shard that held these keys. A conversation's row follows its history. */
  void fill(Store.Batch earlier, KeyRange held) {
    for (int i = 0; i < earlier.size(); i++) {
      byte[] key = earlier.key(i);
      if (key[0] == Changes.ROW || key[0] == Changes.CHUNK || Changes.isBulk(key)) {
        long shardKey = shardKey(key);
        if (held.contains(shardKey)) {
          fill(stores.apply(map.holding(shardKey).number()), key, requireNonNull(earlier.value(i)));
        }
      }
    }
  }

  boolean areAllFilled() {
    boolean[] filled = {true};
    byte[] table = Keys.CONVERSATION.of();
    for (ShardMap.Shard shard : map.shards()) {
      stores
          .apply(shard.number())
          .scan(
              table,
              Keys.end(table),
              (key, row) ->
                  filled[0] &=
                      !shard.keys().contains(shardKey(key)) || !Changes.isStub(Changes.parse(row)));
    }
    return filled[0];
  }

  private static void fill(Store store, byte[] key, byte[] value) {
    if (key[0] == Changes.CHUNK) {
      if (store.get(Changes.uploadOf(key)) != null) {
        store.write(new Store.Batch().put(key, value));
      }
      return;
    }
    byte[] stored = store.get(Keys.CONVERSATION.of(Keys.name(key, 1)));
    if (stored == null) {
      return;
    }
    ConversationRow row = Changes.parse(stored);
    if (key[0] != Changes.ROW && isDropped(store, Keys.name(key, 1))) {
      return;
    }
    // A checkpoint names its history, but may have text that was erased later.
    if (key[0] == Changes.CHECKPOINT
        ? Checkpoints.versionOf(Keys.name(key, 1), key) >= row.getErasureMark()
        : (Changes.isStub(row)
            && (key[0] != Changes.ROW || Changes.parse(value).getHash().equals(row.getHash())))) {
      store.write(new Store.Batch().put(key, value));
    }
  }

  /** A stub does not show that, and an earlier backup may be from before the scrub. */
  private static boolean isDropped(Store store, String conversation) {
    byte[] row = store.get(Keys.ERASURE.of(conversation));
    return row != null && Stored.parse(ErasureRow.parser(), row).getStage() == ErasureStage.DROPPED;
  }

  private long shardKey(byte[] key) {
    return ShardKey.of(Keys.name(key, 1), domain);
  }
}
