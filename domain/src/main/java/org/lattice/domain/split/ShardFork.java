package org.lattice.domain.split;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.replication.Fork;
import org.lattice.replication.scope.Heritage;

/**
 * One node's part in a split that its shard has logged.
 *
 * @param keys the parent's, before
 */
public record ShardFork(Split split, KeyRange keys, Neighbours node) implements Fork {
  @Override
  public long origin() {
    return split.getOrigin();
  }

  @Override
  public boolean copy(Consumer<Storage> prepare) {
    return node.copyTo(split.getChild(), prepare);
  }

  @Override
  public Store.Batch childRows() {
    return Ledger.narrowing(split.getChild(), keys.startingAt(split.getKey()));
  }

  @Override
  public Store.Batch parentRows() {
    return Ledger.narrowing(split.getParent(), keys.below(split.getKey()));
  }

  @Override
  public void done(@Nullable Heritage heritage) {
    node.forked(split.getChild(), heritage);
  }
}
