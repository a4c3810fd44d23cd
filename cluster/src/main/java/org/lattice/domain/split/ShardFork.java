package org.lattice.domain.split;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.replication.Fork;
import org.lattice.replication.scope.Heritage;

/**
 * One node's part in a split that its shard has logged.
 *
 * @param index of the parent's log
 * @param holding the parent's, before
 */
public record ShardFork(Split split, long index, Holding holding, Neighbours node) implements Fork {
  @Override
  public long origin() {
    return split.getOrigin();
  }

  @Override
  public boolean copy(Consumer<Storage> prepare) {
    return !split.getChildless() && node.copyTo(split.getChild(), prepare);
  }

  @Override
  public Store.Batch childRows() {
    // The first hosted shard takes over the whole epoch, so no split changes the sum.
    Store.Batch rows =
        Ledger.narrowing(
            holding.toBuilder()
                .setShard(split.getChild())
                .setFrom(split.getKey())
                .setEpochBase(isFirst() ? 0 : split.getEpoch())
                .build());
    return withFeed(rows);
  }

  @Override
  public Store.Batch parentRows() {
    return withFeed(Ledger.narrowing(holding.toBuilder().setTo(split.getKey()).build()));
  }

  @Override
  public void done(@Nullable Heritage heritage) {
    if (!split.getChildless()) {
      node.forked(split.getChild(), heritage);
    }
  }

  private boolean isFirst() {
    return KeyRange.of(holding).canSplitAt(ShardKey.FIRST_HOSTED);
  }

  /** The root's first split begins the feed of accounts. */
  private Store.Batch withFeed(Store.Batch rows) {
    if (!isFirst() || split.getAgain()) {
      return rows;
    }
    Mustered both =
        Mustered.newBuilder().setEpoch(split.getEpoch()).setFeed(split.getEpoch()).build();
    return AccountFeed.beginAt(index, rows).put(Keys.MUSTERED.of(), both.toByteArray());
  }
}
