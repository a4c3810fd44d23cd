package org.lattice.domain.placing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;

/**
 * Chooses the next leadership to hand over, so that each node leads as many shards for its cores.
 * The busiest node is relieved first, so that a chain of hand-overs is finished before a lesser
 * node can undo its start.
 *
 * <p>A home's new leader must greet all its peers again, which stalls their typing. So evenness
 * alone moves no home that is in use.
 */
final class LeaderPlan {
  /** Of the time of a home's thread. */
  private static final double QUIET_SHARE = 0.1;

  /** Of a node's cores. */
  private static final double FULL_SHARE = 0.8;

  /** A node that is kept from running for this much more of the time would lead worse. */
  private static final double MORE_STALLED = 0.15;

  private final Nodes nodes;
  private final ListMultimap<Integer, Shard> led =
      MultimapBuilder.treeKeys().arrayListValues().build();

  record HandOver(Shard shard, int from, int to) {}

  LeaderPlan(Nodes nodes) {
    this.nodes = nodes;
    nodes.map().shards().forEach(shard -> led.put(nodes.roll().leader(shard), shard));
  }

  Optional<HandOver> next() {
    return next(this::mayLeave);
  }

  /** A split or a move has just chosen leaders by chance, so any may move. */
  Optional<HandOver> nextAfterReshaping() {
    return next(_ -> true);
  }

  /**
   * None while a shard has no leader or is moving, since the counts are about to change. Nor just
   * after a loss, which fills the survivors for a moment, and has held up enough.
   */
  private Optional<HandOver> next(Predicate<Shard> movable) {
    if (led.containsKey(-1)
        || (nodes.haveJustLostOne() && nodes.areBusy())
        || nodes.map().shards().stream().anyMatch(one -> one.move() != null)) {
      return Optional.empty();
    }
    return led.keySet().stream()
        .sorted(comparingDouble((Integer node) -> -load(node, 0)))
        .flatMap(node -> relieve(node, movable).stream())
        .findFirst();
  }

  /** For a leader that is about to lose its seat. */
  HandOver awayFrom(Shard shard, int leader) {
    int to =
        shard.nodes().stream()
            .filter(node -> node != leader)
            .min(
                comparing((Integer node) -> nodes.handicap(shard, node))
                    .thenComparing(nodes::isLeaving)
                    .thenComparing(nodes.roll()::isSlow)
                    .thenComparingDouble(node -> load(node, 1)))
            .orElseThrow();
    return new HandOver(shard, leader, to);
  }

  /**
   * A node with room may share no shard with this one. So this finds the shortest chain of
   * hand-overs that ends at one, and returns the chain's last.
   */
  private Optional<HandOver> relieve(int busy, Predicate<Shard> movable) {
    Set<Integer> seen = new HashSet<>(List.of(busy));
    for (Queue<Integer> next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
      int from = next.remove();
      for (Shard shard : led.get(from).reversed().stream().filter(movable).toList()) {
        for (int to : shard.nodes()) {
          if (mayTake(shard, from, to) && (from == busy || weight(shard) == 1) && seen.add(to)) {
            if (load(to, weight(shard)) < load(busy, 0)) {
              return Optional.of(new HandOver(shard, from, to));
            }
            if (nodes.cores(to) == nodes.cores(busy) && weight(shard) == 1) {
              next.add(to);
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  private boolean mayLeave(Shard shard) {
    int leader = nodes.roll().leader(shard);
    return !shard.keys().hasFollowed()
        || nodes.roll().seat(leader, shard).getBusy() < QUIET_SHARE
        || nodes.busy(leader) >= FULL_SHARE;
  }

  /** The root's leader stays, since it does the placing. */
  private boolean mayTake(Shard shard, int from, int node) {
    return shard.number() != ShardMap.ROOT
        && nodes.mayLead(node)
        && nodes.stalled(node) < nodes.stalled(from) + MORE_STALLED
        && !nodes.handicap(shard, node).isWorseThan(nodes.handicap(shard, from))
        && nodes.roll().seat(node, shard).getReady();
  }

  private double load(int node, int more) {
    return (led.get(node).stream().mapToInt(this::weight).sum() + more)
        / (double) nodes.cores(node);
  }

  /** The homes' leaders pass every hosted shard's packets, so they count as half of those. */
  private int weight(Shard shard) {
    int homes = nodes.map().homes().size();
    int hosted = nodes.map().shards().size() - homes;
    return shard.keys().hasFollowed() ? Math.ceilDiv(Math.max(2, hosted / 2), homes) : 1;
  }
}
