package org.lattice.domain.shard;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.replication.scope.Heritage;

/** What one shard's copy needs of its node, to live beside others. Used on that shard's loop. */
public interface Neighbours {
  /** This copy's place in the {@link org.lattice.platform.Mesh}. */
  int address();

  /** For {@link ShardCalls}, to any part of any node. */
  Siblings calls();

  /** For the inner links, which carry hosted shards' dealings with other domains. */
  Siblings inner();

  /** For other nodes' gateways. */
  Siblings passages();

  /** The latest that this node has heard of. */
  ShardMap map();

  /** This shard's, as this copy has them. */
  Seats seats();

  /** For the root only, but for {@link Roll#spareBytes}. */
  Roll roll();

  SplitLimits splitLimits();

  /** Passes leadership to that node's copy, if this one leads and that one keeps up. */
  void handOver(int node);

  /** Blocks. Those that have storage on this node, apart from the root, whatever the map says. */
  Set<Integer> otherShards();

  /** For the root. What one of those would say of itself, if this node's map lets it not run. */
  @Nullable Claim idleClaim(int shard);

  /** From any other shard: its store says this of whose it is. */
  void contains(Claim claim);

  /** From the root: its store has this map. */
  void mapped(ShardMap map);

  /** The store has been opened, and holds these keys. */
  void holds(KeyRange keys);

  /** As {@link org.lattice.replication.Fork#copy}, on the thread that does it. */
  boolean copyTo(int child, Consumer<Storage> prepare);

  /** The child's storage is there, so it can start. */
  void forked(int child, @Nullable Heritage heritage);
}
