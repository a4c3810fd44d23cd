package org.lattice.domain.placing;

import org.lattice.domain.shard.ShardMap;

/** How many shards let a busy domain use its machines. See journal/a-keystrokes-budget.md. */
public final class ShardAdvice {
  public static final int MOST_SHARDS = 256;

  private ShardAdvice() {}

  /**
   * Beside the root. Each core gets one copy, since further shards would only add rounds. See
   * journal/twelve-small-nodes.md.
   */
  public static int hostedShards(int nodes, int coresInAll) {
    int shards = Math.min(coresInAll / ShardMap.SEATS, MOST_SHARDS / 2);
    // With two cores a node, the sockets need the second.
    return shards < 3 && nodes <= ShardMap.SEATS ? 0 : Math.max(0, shards - 1);
  }

  /** The root is one of them. One passes the packets of about three hosted shards. */
  public static int homes(int hostedShards) {
    return Math.max(1, Math.ceilDiv(hostedShards, 3));
  }
}
