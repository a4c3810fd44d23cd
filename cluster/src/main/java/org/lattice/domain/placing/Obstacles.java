package org.lattice.domain.placing;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lattice.domain.proto.ShardProto.CopyReport.Role;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.replication.Guest;

/** What keeps a shard from being split or moved, in words for operators. */
public final class Obstacles {
  private Obstacles() {}

  /** Throws, saying why, unless the shard can safely be split now. */
  public static void checkSplit(ShardMap map, Roll roll, Shard shard) {
    toSplit(new Nodes(map, roll), shard)
        .ifPresent(
            why -> {
              throw new IllegalStateException(why);
            });
  }

  /** What the domain should do by itself, and cannot until an operator acts. */
  public static List<String> standing(ShardMap map, Roll roll, SplitLimits limits) {
    Nodes nodes = new Nodes(map, roll);
    List<String> found = new ArrayList<>();
    for (Shard shard : map.shards()) {
      if (SplitPlan.isTooLarge(nodes, shard, limits)) {
        toSplit(nodes, shard)
            .ifPresent(why -> found.add("shard " + shard.number() + " needs a split, but " + why));
      }
      Move move = shard.move();
      if (move != null) {
        String state = roll.copy(move.getTo(), shard.number(), Role.GUEST).getState();
        if (state.startsWith(Guest.FAILED)) {
          found.add(
              "shard "
                  + shard.number()
                  + " cannot move to node "
                  + move.getTo()
                  + ", whose "
                  + state);
        }
      }
      List<Integer> others =
          nodes.available().stream().filter(node -> !shard.nodes().contains(node)).toList();
      if (move == null
          && shard.nodes().stream().anyMatch(nodes::isLeaving)
          && !others.isEmpty()
          && others.stream().noneMatch(node -> nodes.hasRoom(node, nodes.bytesToHold(shard)))) {
        found.add("shard " + shard.number() + " needs another node, but none has the disk space");
      }
    }
    return found;
  }

  /** Both halves are written anew while the files of the whole are still there. */
  static Optional<String> toSplit(Nodes nodes, Shard shard) {
    if (nodes.map().shards().size() >= ShardAdvice.MOST_SHARDS) {
      return Optional.of("a domain can have only " + ShardAdvice.MOST_SHARDS + " shards");
    }
    for (int node : shard.nodes()) {
      if (!nodes.roll().seat(node, shard).getReady()) {
        return Optional.of("its copy on node " + node + " is not serving");
      }
      if (!nodes.hasRoom(node, nodes.bytes(shard))) {
        return Optional.of("node " + node + " needs more free disk space than the shard's size");
      }
    }
    return Optional.empty();
  }
}
