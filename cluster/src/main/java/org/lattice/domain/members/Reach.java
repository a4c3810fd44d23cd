package org.lattice.domain.members;

import static java.util.Comparator.comparing;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Handicap;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the leaders that this node cannot reach, and gives away the leaderships that need them. Two
 * leaders can be parted while each keeps its majority, so no election would help. Each hand-over
 * leaves fewer parted pairs, so they come to an end. Used on the root's loop.
 */
public final class Reach {
  private static final Logger LOG = LoggerFactory.getLogger(Reach.class);

  // Looks, a second apart. Of two parted leaders, the one whose change peers notice less goes
  // first.
  private static final int HOSTED_PATIENCE = 3;
  private static final int HOME_PATIENCE = 7;
  private static final int ROOT_PATIENCE = 11;

  private final Loop loop;
  private final int self;
  private final Supplier<ShardMap> map;
  private final Roll roll;
  private final Slowness.Owner owner;

  /** By shard, for how many looks in a row another seat has been fitter. */
  private final Map<Integer, Integer> outdone = new HashMap<>();

  public Reach(Loop loop, int self, Supplier<ShardMap> map, Roll roll, Slowness.Owner owner) {
    this.loop = loop;
    this.self = self;
    this.map = map;
    this.roll = roll;
    this.owner = owner;
  }

  public void keepLooking() {
    loop.schedule(SECOND, this::keepLooking);
    map.get().shards().forEach(this::lookAt);
  }

  public NodeReport.Builder describe(NodeReport.Builder report) {
    map.get().shards().stream()
        .filter(shard -> shard.nodes().stream().noneMatch(node -> isReachedLeader(node, shard)))
        .forEach(shard -> report.addUnreached(shard.number()));
    return report;
  }

  private boolean isReachedLeader(int node, Shard shard) {
    return roll.seat(node, shard).getLeading() && isReached(node);
  }

  /** Both ways. */
  private boolean isReached(int node) {
    NodeReport report = roll.report(node);
    return node == self || (report != null && report.hasEchoNanos());
  }

  private void lookAt(Shard shard) {
    List<Integer> fitter = roll.seat(self, shard).getLeading() ? fitterSeats(shard) : List.of();
    if (fitter.isEmpty()) {
      outdone.remove(shard.number());
    } else if (outdone.merge(shard.number(), 1, Integer::sum) >= patience(shard)) {
      LOG.warn(
          "Handing shard {} over: node {} reaches other shards' leaders, and this node does not",
          shard.number(),
          fitter.getFirst());
      outdone.remove(shard.number());
      owner.handOver(shard.number(), fitter, "that node reaches more of the other shards' leaders");
    }
  }

  private List<Integer> fitterSeats(Shard shard) {
    Function<Integer, Handicap> handicap = node -> Handicap.of(map.get(), roll, shard, node);
    Handicap own = handicap.apply(self);
    return shard.nodes().stream()
        .filter(node -> roll.seat(node, shard).getReady() && !roll.isStopping(node))
        .filter(node -> handicap.apply(node).partedLeaders() < own.partedLeaders())
        .filter(node -> own.isWorseThan(handicap.apply(node)))
        .sorted(comparing(handicap).thenComparing(roll::isSlow))
        .toList();
  }

  private static int patience(Shard shard) {
    if (shard.number() == ShardMap.ROOT) {
      return ROOT_PATIENCE;
    }
    return shard.keys().hasFollowed() ? HOME_PATIENCE : HOSTED_PATIENCE;
  }
}
