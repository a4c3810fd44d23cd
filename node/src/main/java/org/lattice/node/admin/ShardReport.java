package org.lattice.node.admin;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.lattice.domain.admin.Inspector;
import org.lattice.node.shards.ShardLoops;
import org.lattice.replication.Replica;

/**
 * How a node's copy of one shard stands.
 *
 * @param diverged the conversations of which it holds another history than the leader's
 * @param doubts some of what a restore has left in doubt, from the root's leader
 * @param tooLarge some conversations for which the node has too little memory
 * @param parked the conversations to which it could not apply a log entry
 */
record ShardReport(
    int shard,
    Inspector.Status status,
    Replica.Figures log,
    List<String> diverged,
    boolean hasOtherKeysThanLeader,
    Map<String, Double> saveWaitSeconds,
    List<String> doubts,
    List<String> tooLarge,
    List<String> parked) {
  /** What any of them lists, once. */
  static <T> List<T> join(List<ShardReport> shards, Function<ShardReport, List<T>> items) {
    return shards.stream().map(items).flatMap(List::stream).distinct().toList();
  }

  static ShardReport lacking(int shard, String why) {
    return new ShardReport(
        shard,
        Inspector.Status.idle(ShardLoops.unknown(why)),
        new Replica.Figures(0, 0, 0, 0, 0, Map.of()),
        List.of(),
        false,
        Map.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
