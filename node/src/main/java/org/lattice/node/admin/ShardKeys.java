package org.lattice.node.admin;

import java.util.List;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardMap;

/**
 * A node's map of its domain's shards, which may lag.
 *
 * @param splitting whether a split has begun that the map does not show yet
 * @param shards in order of their keys
 */
public record ShardKeys(boolean splitting, List<Shard> shards) {
  /** It has the keys from {@code from} up to {@code to}. */
  public record Shard(int shard, long from, long to) {
    public KeyRange keys() {
      return new KeyRange(from, to);
    }
  }

  static ShardKeys of(ShardMap map) {
    return new ShardKeys(
        map.pending() != null,
        map.shards().stream()
            .map(shard -> new Shard(shard.number(), shard.keys().from(), shard.keys().to()))
            .toList());
  }
}
