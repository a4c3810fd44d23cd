package org.lattice.domain.members;

import static java.util.Comparator.comparingLong;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.shard.Handicap;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is <i>slow</i>: kept from running much of the time, while most others
 * are not. A slow node gives away its leaderships, and its report makes the others spare it. Used
 * on the root's loop. See journal/slow-nodes.md.
 */
public final class Slowness {
  private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

  private static final double SLOW_SHARE = 0.3;
  private static final double WELL_SHARE = 0.1;

  /** Of its cores. The loop of a node that gets this much is late because of its load. */
  private static final double LOADED_SHARE = 0.35;

  /** Of the time that its host leaves it. With less work, staying costs less than leaving. */
  private static final double SHORT_SHARE = 0.7;

  /** A host robs one machine after another, and each verdict moves leaders and clients. */
  private static final long ABSENCE_MEMORY_NANOS = 300 * SECOND;

  /** A node that loses this much need not wait until another's rest is over, or forgotten. */
  private static final double DIRE_SHARE = 0.5;

  private static final long ABSENCE_REST_NANOS = 120 * SECOND;

  private static final int NODES_PER_ABSENT = 10;

  /** Another node is better only if it loses this many times less. */
  private static final double MARGIN = 2.5;

  /** Each relapse doubles it, since a node may be well only for as long as it has no work. */
  private static final long FIRST_REST_NANOS = 10 * SECOND;

  private static final long LONGEST_REST_NANOS = 600 * SECOND;

  private final Loop loop;
  private final int self;
  private final Supplier<ShardMap> map;
  private final Roll roll;
  private final Owner owner;
  private final Stalls stalls;
  private final DoubleSupplier absent;

  /** When each other node was last heard to be slow, if that was lately. */
  private final Map<Integer, Long> slowNanos = new HashMap<>();

  private boolean slow;
  private int relapses = -1;
  private long wellFromNanos;

  /** The node. */
  public interface Owner {
    /** If it leads that shard, to the first of those nodes that can take it at once. */
    void handOver(int shard, List<Integer> nodes);

    void reportsChanged();
  }

  /** {@code absent} is {@link org.lattice.domain.setup.Machine#absentShare}. */
  public Slowness(
      Loop loop, int self, Supplier<ShardMap> map, Roll roll, DoubleSupplier absent, Owner owner) {
    this.absent = absent;
    this.loop = loop;
    this.self = self;
    this.map = map;
    this.roll = roll;
    this.owner = owner;
    this.stalls = new Stalls(loop, this::judge);
    this.wellFromNanos = loop.nanos();
  }

  public void start() {
    if (map.get().members().size() > 1) {
      stalls.keepMeasuring();
    }
  }

  public NodeReport.Builder describe(NodeReport.Builder report) {
    return report.setStalled((float) Math.max(absent.getAsDouble(), stalls.share())).setSlow(slow);
  }

  private void judge() {
    long now = loop.nanos();
    others().filter(roll::isSlow).forEach(node -> slowNanos.put(node, now));
    slowNanos.values().removeIf(nanos -> now - nanos > ABSENCE_MEMORY_NANOS);
    double absence = absenceThatCounts();
    double stalled = isLoaded() ? 0 : stalls.share();
    double share = Math.max(absence, stalled);
    if (share >= (slow ? WELL_SHARE : SLOW_SHARE) && areMostBetter(share)) {
      if (!slow) {
        relapses = now - wellFromNanos > LONGEST_REST_NANOS ? 0 : relapses + 1;
      }
      long first = !slow && stalled < SLOW_SHARE ? ABSENCE_REST_NANOS : FIRST_REST_NANOS;
      long until = now + Nanos.backoff(first, relapses, LONGEST_REST_NANOS);
      wellFromNanos = until - wellFromNanos > 0 ? until : wellFromNanos;
    }
    if (slow != (wellFromNanos - now > 0)) {
      slow = !slow;
      LOG.info(
          "This node is {}: it is kept from running {}% of the time",
          slow ? "slow, and gives its work away" : "no longer slow",
          Math.round(100 * Math.max(absent.getAsDouble(), stalls.share())));
      owner.reportsChanged();
    }
    if (slow || absent.getAsDouble() >= SLOW_SHARE) {
      map.get().shards().stream()
          .filter(shard -> roll.seat(self, shard).getLeading())
          .forEach(this::handOverIfBetter);
    }
  }

  /**
   * A hand-over costs far less than moving the clients. So any number of robbed nodes may give away
   * the shards for which too little time is left. See journal/handing-over-warm.md.
   */
  private void handOverIfBetter(ShardMap.Shard shard) {
    double share = absent.getAsDouble();
    if (slow) {
      owner.handOver(shard.number(), successors(shard));
    } else if (roll.seat(self, shard).getBusy() >= SHORT_SHARE * (1 - share)) {
      owner.handOver(
          shard.number(),
          successors(shard).stream().filter(node -> isBetter(roll.report(node), share)).toList());
    }
  }

  private static boolean isBetter(@Nullable NodeReport other, double share) {
    return other != null && !other.getSlow() && MARGIN * other.getStalled() < share;
  }

  /**
   * Hosts rob many nodes at once, and the rest could not carry them all. So only the worst few
   * leave, and only if what is left to them is too little for their work.
   */
  private double absenceThatCounts() {
    double share = absent.getAsDouble();
    long ahead = others().filter(node -> isAhead(node, share)).count();
    int most = Math.max(1, map.get().members().size() / NODES_PER_ABSENT);
    boolean hasCause =
        fullestShare() >= SHORT_SHARE * (1 - share)
            && others().filter(roll::isSlow).count() < 2L * most;
    return ahead < most && (slow || hasCause) ? share : 0;
  }

  /** Of all its cores, or of one shard's thread. */
  private double fullestShare() {
    NodeReport own = roll.report(self);
    return own == null
        ? 0
        : own.getCopiesList().stream().map(CopyReport::getBusy).reduce(own.getBusy(), Math::max);
  }

  private Stream<Integer> others() {
    return map.get().members().stream().map(Member::getNode).filter(node -> node != self);
  }

  /** Of two that have left at the same moment, the lower number stays away. */
  private boolean isAhead(int node, double share) {
    NodeReport its = roll.report(node);
    if (share >= DIRE_SHARE && its != null && its.getStalled() < SLOW_SHARE) {
      return false;
    }
    return slow
        ? roll.isSlow(node) && node < self
        : slowNanos.containsKey(node) || (its != null && its.getStalled() > share);
  }

  private boolean isLoaded() {
    NodeReport own = roll.report(self);
    return own != null && own.getBusy() >= LOADED_SHARE;
  }

  /** Than this one, among the nodes that are heard. One of two is enough. */
  private boolean areMostBetter(double share) {
    List<NodeReport> others = others().map(roll::report).filter(Objects::nonNull).toList();
    return 2 * others.stream().filter(its -> isBetter(its, share)).count() > others.size();
  }

  /**
   * Shards prefer a seat that leads few homes, and otherwise different ones. A moving seat's old
   * holder would be asked to hand it back, and its new one cannot lead yet.
   */
  private List<Integer> successors(ShardMap.Shard shard) {
    Handicap own = Handicap.of(map.get(), roll, shard, self);
    List<Integer> well =
        shard.nodes().stream()
            .filter(node -> node != self && !roll.isSlow(node) && !roll.isStopping(node))
            .filter(node -> !Handicap.of(map.get(), roll, shard, node).isWorseThan(own))
            .filter(
                node ->
                    shard.move() == null || shard.move().getSeat() != shard.nodes().indexOf(node))
            .toList();
    return (shard.number() % 2 == 0 ? well : well.reversed())
        .stream().sorted(comparingLong(this::homesLedBy)).toList();
  }

  private long homesLedBy(int node) {
    return map.get().homes().stream().filter(home -> roll.leader(home) == node).count();
  }
}
