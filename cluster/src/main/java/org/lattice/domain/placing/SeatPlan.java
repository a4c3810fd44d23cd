package org.lattice.domain.placing;

import static java.util.Comparator.comparing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;

/**
 * Chooses the next seat to move: off a node that is leaving, out of a zone that has two, or to a
 * node with fewer seats for its cores, above all of that kind: a home and a hosted shard can differ
 * threefold in their work, either way. Each move makes things strictly better, so moves come to an
 * end.
 */
final class SeatPlan {
  /** Enough that a node with two more of a kind gives one to a node with as many in all. */
  private static final int KIND_WEIGHT = 2;

  private final Nodes nodes;

  /** As they will be when the moves under way are done. */
  private final Multiset<Integer> homeSeats = HashMultiset.create();

  private final Multiset<Integer> hostedSeats = HashMultiset.create();

  /** A node copies one store at a time. */
  private final Set<Integer> receiving = new HashSet<>();

  /** Newcomers whose copy has lately come to nothing. */
  private final Set<Integer> failed;

  /** The most pressing first. */
  private enum Reason {
    ABSENT,
    LEAVING,
    ZONE,
    LOAD
  }

  private record Option(Shard shard, int from, int to, Reason reason) {}

  private SeatPlan(Nodes nodes, Set<Integer> failed) {
    this.failed = failed;
    this.nodes = nodes;
    for (Shard shard : nodes.map().shards()) {
      Multiset<Integer> seats = seatsLike(shard);
      seats.addAll(shard.nodes());
      Move move = shard.move();
      if (move != null && shard.hasGuest(move.getTo())) {
        seats.remove(move.getFrom());
        seats.add(move.getTo());
        receiving.add(move.getTo());
      }
    }
  }

  /** Whether that shard's move keeps some seat from being taken off a node that is leaving. */
  static boolean holdsUpRepair(Nodes nodes, Shard shard, Move move) {
    return new SeatPlan(new Nodes(nodes.map().moving(shard, null), nodes.roll()), Set.of())
        .options().stream()
            .filter(option -> nodes.isLeaving(option.from()))
            .anyMatch(
                option -> option.shard().number() == shard.number() || option.to() == move.getTo());
  }

  /** The map with one more move, or as it is. Those that have {@code failed} are chosen last. */
  static ShardMap next(Nodes nodes, Set<Integer> failed) {
    return new SeatPlan(nodes, failed)
        .best()
        .map(
            best ->
                nodes
                    .map()
                    .moving(
                        best.shard(),
                        Move.newBuilder()
                            .setSeat(best.shard().nodes().indexOf(best.from()))
                            .setFrom(best.from())
                            .setTo(best.to())))
        .orElse(nodes.map());
  }

  private Optional<Option> best() {
    return options().stream()
        .min(
            comparing(Option::reason)
                .thenComparingDouble(option -> -load(option.from(), option.shard(), 0)));
  }

  private List<Option> options() {
    Split pending = nodes.map().pending();
    List<Option> options = new ArrayList<>();
    for (Shard shard : nodes.map().shards()) {
      if (shard.move() == null && (pending == null || pending.getParent() != shard.number())) {
        shard.nodes().forEach(from -> consider(shard, from, options));
      }
    }
    return options;
  }

  private void consider(Shard shard, int from, List<Option> options) {
    int to =
        nodes.available().stream()
            .filter(node -> !shard.nodes().contains(node))
            .filter(node -> nodes.hasRoom(node, nodes.bytesToHold(shard)))
            .min(
                comparing((Integer node) -> failed.contains(node))
                    .thenComparingLong(node -> clashes(shard, from, node))
                    .thenComparingDouble(node -> load(node, shard, 1))
                    .thenComparing(receiving::contains))
            .orElse(from);
    if (to == from || receiving.contains(to) || !nodes.roll().canSpare(shard, from)) {
      return;
    }
    boolean present = nodes.roll().report(from) != null;
    long fewerClashes = clashes(shard, from, from) - clashes(shard, from, to);
    if (nodes.isLeaving(from)) {
      options.add(new Option(shard, from, to, present ? Reason.LEAVING : Reason.ABSENT));
    } else if (present && fewerClashes > 0) {
      options.add(new Option(shard, from, to, Reason.ZONE));
    } else if (present
        && fewerClashes == 0
        && shard.number() != ShardMap.ROOT
        && load(to, shard, 1) < load(from, shard, 0)) {
      options.add(new Option(shard, from, to, Reason.LOAD));
    }
  }

  /** How many of the shard's other seats would be in the zone of the one that {@code from} has. */
  private long clashes(Shard shard, int from, int holder) {
    return shard.nodes().stream()
        .filter(node -> node != from && nodes.shareZone(node, holder))
        .count();
  }

  private Multiset<Integer> seatsLike(Shard shard) {
    return shard.keys().hasFollowed() ? homeSeats : hostedSeats;
  }

  /** With so many more seats like that shard's. */
  private double load(int node, Shard shard, int more) {
    int all = homeSeats.count(node) + hostedSeats.count(node) + more;
    int alike = seatsLike(shard).count(node) + more;
    return (all + KIND_WEIGHT * alike) / (double) nodes.cores(node);
  }
}
