package org.lattice.domain.members;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.Comparator.naturalOrder;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
 * on the root's loop. See journal/slow-nodes.md and journal/several-robbed-nodes.md.
 */
public final class Slowness {
  private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

  private static final double SLOW_SHARE = 0.3;

  /** Less, since a full thread must confirm it. A full node at half speed measures 0.25 to 0.4. */
  private static final double ABSENT_SHARE = 0.25;

  private static final double WELL_SHARE = 0.1;

  /** Of its cores. The loop of a node that gets this much is late because of its load. */
  private static final double LOADED_SHARE = 0.35;

  // Of the time, by the clock. While its threads have work for less, staying costs less than
  // leaving. A shard's thread has its work in rounds, and the sockets' threads in small pieces.
  private static final double FULL_SHARD_SHARE = 0.75;
  private static final double FULL_SOCKETS_SHARE = 0.85;

  /** A thread that has work for this much of the time has a queue that grows. */
  private static final double SWAMPED_SHARE = 0.95;

  /** For how long a robbed node's threads must have been full. */
  private static final long STRAIN_NANOS = 2 * SECOND;

  /** The same once another has left. The rest have less room, and shedding clients may do. */
  private static final long FURTHER_STRAIN_NANOS = 6 * SECOND;

  private static final long ABSENCE_REST_NANOS = 120 * SECOND;

  private static final int NODES_PER_ABSENT = 4;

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

  private boolean slow;
  private boolean leftForAbsence;
  private int relapses = -1;
  private long wellFromNanos;
  private long judgedNanos;

  /** Grows with the time for which it is robbed and has a full thread, and shrinks otherwise. */
  private long strainNanos;

  /** The node. */
  public interface Owner {
    /** If it leads that shard, to the first of those nodes that can take it at once. */
    void handOver(int shard, List<Integer> nodes, String why);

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
    this.judgedNanos = loop.nanos();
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
    long passed = Math.min(now - judgedNanos, SECOND);
    judgedNanos = now;
    boolean strained = roll.isRobbed(self) && hasThreadAt(FULL_SOCKETS_SHARE, FULL_SHARD_SHARE);
    strainNanos = Math.clamp(strainNanos + (strained ? passed : -passed), 0, FURTHER_STRAIN_NANOS);
    double absence = absenceThatCounts();
    double stalled = isLoaded() ? 0 : stalls.share();
    double share = Math.max(absence, stalled);
    boolean suffers = slow ? share >= WELL_SHARE : stalled >= SLOW_SHARE || absence >= ABSENT_SHARE;
    if (suffers && areMost(its -> isBetter(its, share))) {
      if (!slow) {
        relapses = now - wellFromNanos > LONGEST_REST_NANOS ? 0 : relapses + 1;
        leftForAbsence = stalled < SLOW_SHARE;
      }
      long first = !slow && stalled < SLOW_SHARE ? ABSENCE_REST_NANOS : FIRST_REST_NANOS;
      long until = now + Nanos.backoff(first, relapses, LONGEST_REST_NANOS);
      wellFromNanos = until - wellFromNanos > 0 ? until : wellFromNanos;
    }
    if (slow && leftForAbsence && mustMakeWay()) {
      wellFromNanos = now;
    }
    if (slow != (wellFromNanos - now > 0)) {
      slow = !slow;
      LOG.info(
          "This node is {}: it is kept from running {}% of the time",
          slow ? "slow, and gives its work away" : "no longer slow",
          Math.round(100 * Math.max(absent.getAsDouble(), stalls.share())));
      owner.reportsChanged();
    }
    if (slow || (absent.getAsDouble() >= ABSENT_SHARE && strainNanos >= STRAIN_NANOS)) {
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
      owner.handOver(shard.number(), successors(shard), "this node is slow");
    } else if (roll.seat(self, shard).getOccupied() >= FULL_SHARD_SHARE) {
      owner.handOver(
          shard.number(),
          successors(shard).stream().filter(node -> isBetter(roll.report(node), share)).toList(),
          "its thread is nearly full, and this machine's host takes "
              + Math.round(100 * share)
              + "% of the time");
    }
  }

  private static boolean isBetter(@Nullable NodeReport other, double share) {
    return other != null && !other.getSlow() && MARGIN * other.getStalled() < share;
  }

  /**
   * Hosts rob many nodes at once, and the rest could not carry them all. So only a few leave, whose
   * threads stay full, and only while most others have room. One that is swamped may take the place
   * of a node that is only resting.
   */
  private double absenceThatCounts() {
    List<Integer> away = othersAway();
    boolean hasPlace =
        away.size() < mostAway()
            || (away.size() == mostAway()
                && hasThreadAt(SWAMPED_SHARE, SWAMPED_SHARE)
                && !away.stream().allMatch(roll::isRobbed));
    boolean hasCause =
        strainNanos >= (away.isEmpty() ? STRAIN_NANOS : FURTHER_STRAIN_NANOS)
            && areMost(its -> !its.getSlow() && its.getClientsBusy() < FULL_SOCKETS_SHARE);
    return slow || (hasPlace && hasCause) ? absent.getAsDouble() : 0;
  }

  /** While too many are away, the one that loses least returns. */
  private boolean mustMakeWay() {
    List<Integer> away = othersAway();
    Comparator<Integer> byLoss = comparingDouble(this::stalledShare).thenComparing(naturalOrder());
    return away.size() >= mostAway()
        && away.stream().allMatch(node -> byLoss.compare(self, node) < 0);
  }

  private double stalledShare(int node) {
    NodeReport report = roll.report(node);
    return report == null ? 1 : report.getStalled();
  }

  private List<Integer> othersAway() {
    return others().filter(roll::isSlow).toList();
  }

  private int mostAway() {
    return Math.ceilDiv(map.get().members().size(), NODES_PER_ABSENT);
  }

  private boolean hasThreadAt(double socketsShare, double shardShare) {
    NodeReport own = roll.report(self);
    return own != null
        && (own.getClientsBusy() >= socketsShare
            || own.getCopiesList().stream().anyMatch(copy -> copy.getOccupied() >= shardShare));
  }

  private Stream<Integer> others() {
    return map.get().members().stream().map(Member::getNode).filter(node -> node != self);
  }

  private boolean isLoaded() {
    NodeReport own = roll.report(self);
    return own != null && own.getBusy() >= LOADED_SHARE;
  }

  /** Of the other nodes that are heard. */
  private boolean areMost(Predicate<NodeReport> so) {
    List<NodeReport> others = others().map(roll::report).filter(Objects::nonNull).toList();
    return 2 * others.stream().filter(so).count() > others.size();
  }

  /**
   * Shards prefer a seat that leads few homes, and otherwise different ones. A moving seat's old
   * holder would be asked to hand it back, and its new one cannot lead yet. A robbed seat is the
   * last resort, even if it could take over a moment sooner.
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
    boolean hasChoice =
        well.stream().anyMatch(node -> !roll.isRobbed(node) && roll.seat(node, shard).getReady());
    return (shard.number() % 2 == 0 ? well : well.reversed())
        .stream()
            .filter(node -> !hasChoice || !roll.isRobbed(node))
            .sorted(comparingLong(this::homesLedBy))
            .toList();
  }

  private long homesLedBy(int node) {
    return map.get().homes().stream().filter(home -> roll.leader(home) == node).count();
  }
}
