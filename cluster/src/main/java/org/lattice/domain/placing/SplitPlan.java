package org.lattice.domain.placing;

import static java.util.Comparator.comparingDouble;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.domain.shard.SplitLimits;

/**
 * Chooses the next shard to split: one whose thread stays busy with edits while cores are free, or
 * one that has grown too large. See journal/splitting-by-itself.md.
 */
final class SplitPlan {
  /** Waits grow well before a thread is full. */
  private static final double BUSY = 0.6;

  /** Longer than a failover or a crowd's arrival keeps a thread busy, as no split is undone. */
  private static final long BUSY_NANOS = 30 * SECOND;

  /** A new shard's three threads need about this much before they gain anything. */
  private static final double FREE_CORES = 1.5;

  /** One peer's conversations stay together, and may be too large however often that is tried. */
  private static final int MOST_HOMES_FOR_SIZE = 16;

  private static final int LOPSIDED = 10;

  private final SplitLimits limits;

  /** By a shard's keys, how much longer it has lately been busy than not. */
  private final Map<KeyRange, Long> busyNanos = new HashMap<>();

  private long lookedNanos;

  SplitPlan(SplitLimits limits, long nanos) {
    this.limits = limits;
    lookedNanos = nanos;
  }

  /** To be called several times a second. */
  Optional<Shard> next(Nodes nodes, long nanos, Predicate<Shard> possible) {
    long passed = Math.min(SECOND, nanos - lookedNanos);
    lookedNanos = nanos;
    if (!isCalm(nodes)) {
      return Optional.empty();
    }
    for (Shard shard : nodes.map().shards()) {
      CopyReport leader = leader(nodes, shard);
      boolean busy =
          leader.getBusy() >= BUSY && leader.getEditsPerSecond() >= limits.leastEditsPerSecond();
      long after = busyNanos.getOrDefault(shard.keys(), 0L) + (busy ? passed : -passed);
      busyNanos.put(shard.keys(), Math.clamp(after, 0, BUSY_NANOS));
    }
    return nodes.map().shards().stream()
        .filter(shard -> gainsAThread(nodes, shard) || isTooLarge(nodes, shard, limits))
        .filter(shard -> possible.test(shard) && Obstacles.toSplit(nodes, shard).isEmpty())
        .max(comparingDouble(shard -> leader(nodes, shard).getBusy()));
  }

  /** By its smallest copy, since the others have more to compact. */
  static boolean isTooLarge(Nodes nodes, Shard shard, SplitLimits limits) {
    return isWiderThan(
            shard, shard.keys().hasHosted() ? ShardAdvice.MOST_SHARDS : MOST_HOMES_FOR_SIZE)
        && !isOneLump(nodes, shard)
        && shard.nodes().stream()
            .map(node -> nodes.roll().seat(node, shard))
            .allMatch(copy -> !copy.getBloated() && copy.getBytes() > limits.mostBytes());
  }

  /**
   * Keys are hashes, so a neighbour that is as wide is nearly empty only if one conversation or
   * peer is most of this shard. No split would divide that.
   */
  private static boolean isOneLump(Nodes nodes, Shard shard) {
    KeyRange own = shard.keys();
    return nodes.map().shards().stream()
        .anyMatch(
            other -> {
              KeyRange its = other.keys();
              return (its.to() == own.from() || its.from() == own.to())
                  && its.hasHosted() == own.hasHosted()
                  && its.to() - its.from() + 1 >= own.to() - own.from()
                  && LOPSIDED * nodes.bytes(other) < nodes.bytes(shard);
            });
  }

  /** Otherwise some nodes carry more than they will. */
  private static boolean isCalm(Nodes nodes) {
    return nodes.map().pending() == null
        && nodes.map().shards().stream()
            .allMatch(one -> one.move() == null && one.nodes().stream().allMatch(nodes::mayLead));
  }

  /**
   * One conversation or peer can keep its shard busy however often that is split. So none gets
   * fewer keys than half of an even share among all cores. A thread that is shared is busy with
   * other work too, so there the advice is the limit.
   */
  private boolean gainsAThread(Nodes nodes, Shard shard) {
    if (busyNanos.getOrDefault(shard.keys(), 0L) < BUSY_NANOS) {
      return false;
    }
    int cores = 0;
    double free = 0;
    for (int node : nodes.available()) {
      cores += nodes.cores(node);
      free += nodes.cores(node) * (1 - nodes.busy(node));
    }
    int hosted = ShardAdvice.hostedShards(nodes.available().size(), cores);
    int advised = shard.keys().hasHosted() ? hosted : ShardAdvice.homes(hosted);
    int leader = nodes.roll().leader(shard);
    long seats = nodes.map().shards().stream().filter(one -> one.nodes().contains(leader)).count();
    boolean ownThread = nodes.cores(leader) >= Math.max(2, seats);
    return hosted > 0 && free >= FREE_CORES && isWiderThan(shard, ownThread ? cores : advised);
  }

  /** Than one of so many equal shards of its kind. */
  private static boolean isWiderThan(Shard shard, int shards) {
    return shard.keys().to() - shard.keys().from() > ShardKey.FIRST_HOSTED / shards + 1;
  }

  private static CopyReport leader(Nodes nodes, Shard shard) {
    return nodes.roll().seat(nodes.roll().leader(shard), shard);
  }
}
