package org.lattice.domain.members;

import static java.util.stream.Collectors.joining;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Renumbered;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps nodes that have outlived a restore from carrying on as a second domain. A restore takes
 * only the first three nodes, the <i>founders</i>, so the others may still have whole shards.
 *
 * <p>Once a domain has grown, a node takes part in the other shards' logs only under a lease from
 * two of the root's seats. One that differs in its origin from two founders takes no part while
 * that lasts, and stops altogether once their root serves, unless their map has it. It changes on
 * the root's loop, and any thread may look.
 */
public final class Fence {
  /** It runs from the asking, so an answer that has waited out a pause does not extend it. */
  public static final long LEASE_NANOS = 10 * SECOND;

  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

  /** How long the founders have to object, after this node has started or been paused. */
  private static final long ASKING_NANOS = 3 * SECOND;

  private final Loop loop;
  private final int self;
  private final OwnMap own;
  private final Runnable onOutlived;
  private final LeaseClock clock;
  private final long startNanos;

  /** By node that has the root's data, when this one sent the last report that it has answered. */
  private final Map<Integer, Long> echoNanos = new HashMap<>();

  /** By founder, an origin that is not this node's. */
  private final Map<Integer, Long> foreign = new TreeMap<>();

  private long awakeSinceNanos;
  private long askedNanos;
  private volatile long rootUntilNanos;
  private volatile long leasedUntilNanos;
  private volatile boolean disputed;
  private volatile boolean outvoted;
  private volatile boolean outlived;

  public Fence(Loop loop, int self, OwnMap own, Runnable onOutlived) {
    this.loop = loop;
    this.self = self;
    this.own = own;
    this.onOutlived = onOutlived;
    clock = new LeaseClock(loop);
    startNanos = loop.nanos();
    askedNanos = startNanos - LEASE_NANOS;
    rootUntilNanos = startNanos;
    leasedUntilNanos = startNanos;
  }

  /** A log's channel, which is dead in both directions while this node may take no part. */
  public Siblings around(Siblings channel, int shard, Loop itsLoop) {
    return new Renumbered(
        channel,
        address -> admits(shard, itsLoop) ? address : -1,
        address -> admits(shard, itsLoop) ? address : -1);
  }

  /** For how long the other nodes have had the chance to speak. */
  public long upNanos() {
    return loop.nanos() - startNanos;
  }

  public boolean hasOutlivedRestore() {
    return outlived;
  }

  /** For operators: why this node takes no part, if so. On the root's loop. */
  public @Nullable String describe() {
    if (outvoted) {
      return describeDispute();
    } else if (own.isUnsaved()) {
      return "it cannot write the domain's map to its data folder; check its disk";
    } else if (!lacksLease()) {
      return null;
    }
    return disputed
        ? describeDispute()
        : "waiting to hear from two of the root's nodes, " + own.get().holding(0).nodes();
  }

  private String describeDispute() {
    return ("this node is of %s, and nodes %s are of %s. Keep every data folder, since each may"
            + " have the only copy of an edit. %s")
        .formatted(
            nameOf(own.get().stamp().getOrigin()),
            foreign.keySet(),
            foreign.values().stream().distinct().map(Fence::nameOf).collect(joining(" and ")),
            outlived
                ? "If the domain was restored on purpose, give this node a new one, and add it"
                    + " again. Otherwise give those nodes their own back, and restart this one"
                : "Give each node its own back, or finish the restore");
  }

  private static String nameOf(long origin) {
    return origin == OwnMap.UNNAMED
        ? "a restore that has had no leader"
        : "setup " + Long.toString(origin, Character.MAX_RADIX);
  }

  /** The time that reports carry, and their answers echo. */
  long nanos() {
    return clock.nanos(loop);
  }

  boolean lacksLease() {
    return hasGrown() && nanos() - leasedUntilNanos >= 0;
  }

  /**
   * An empty node takes any map, and one from before a restore would keep it out for good. So a
   * founder, whose disk may be that old, waits for the root's word, unless the root may need that
   * node first.
   */
  boolean mayGiveMapToEmptyNode(int node, boolean rootServes) {
    if (!isFounder(self)) {
      return !disputed && admits(ShardMap.ROOT, loop);
    }
    return rootServes
        || !lacksLease()
        || isFounder(node)
        || own.get().holding(0).nodes().contains(node);
  }

  /** This node is reporting to every other. */
  void asking() {
    weighDispute();
    clock.settle(loop);
    long now = nanos();
    if (now - askedNanos >= LEASE_NANOS) {
      awakeSinceNanos = now;
    }
    askedNanos = now;
    if (now - awakeSinceNanos >= ASKING_NANOS) {
      rootUntilNanos = now + LEASE_NANOS;
    }
  }

  /** {@code listed} says that the other node's map has this one, whatever its origin. */
  void heard(int node, NodeReport report, boolean listed) {
    long origin = report.getStamp().getOrigin();
    if (isFounder(node)) {
      heardFounder(node, report, listed);
    }
    long echo = report.getEchoNanos();
    if (origin != own.get().stamp().getOrigin() || !answersThisProcess(report)) {
      return;
    }
    if (isFounder(node)) {
      rootUntilNanos = Math.max(rootUntilNanos, echo + LEASE_NANOS);
    }
    if (report.getRooted()) {
      echoNanos.merge(node, echo, Math::max);
    }
    renew();
  }

  private void heardFounder(int node, NodeReport report, boolean listed) {
    long origin = report.getStamp().getOrigin();
    // One that was removed has a say only by a restore.
    boolean counts = own.get().member(node) != null || report.getStamp().getRestores() > 0;
    foreign.compute(node, (_, _) -> counts && !own.isKin(report.getStamp()) ? origin : null);
    weighDispute();
    if (isOutvotedBy(origin)
        && !listed
        && (report.hasMap() || answersThisProcess(report))
        && foreign.containsKey(node)
        && report.getRooted()
        && report.getCopiesList().stream()
            .anyMatch(copy -> copy.getShard() == ShardMap.ROOT && copy.getReady())) {
      outlived = true;
      LOG.error("Taking no part, because {}", describeDispute());
      onOutlived.run();
    }
  }

  /** One that was meant for the process before leaves the map out, whether or not that has it. */
  private boolean answersThisProcess(NodeReport report) {
    long echo = report.getEchoNanos();
    return report.hasEchoNanos() && echo - startNanos >= 0 && echo - nanos() <= 0;
  }

  private void weighDispute() {
    ShardMap map = own.get();
    if (own.formerFounders().isEmpty()) {
      foreign.keySet().removeIf(node -> map.member(node) == null);
    }
    foreign.values().removeIf(origin -> origin == map.stamp().getOrigin());
    disputed = foreign.keySet().stream().anyMatch(node -> map.member(node) != null);
    outvoted = foreign.values().stream().anyMatch(this::isOutvotedBy);
  }

  private boolean isOutvotedBy(long origin) {
    return !isFounder(self) && Collections.frequency(foreign.values(), origin) > 1;
  }

  private void renew() {
    List<Integer> seats = own.get().holding(0).nodes();
    seats.stream()
        .filter(echoNanos::containsKey)
        .map(seat -> echoNanos.getOrDefault(seat, startNanos))
        .sorted(Comparator.reverseOrder())
        .skip(seats.contains(self) && own.isRooted() ? 0 : 1)
        .findFirst()
        .ifPresent(echo -> leasedUntilNanos = Math.max(leasedUntilNanos, echo + LEASE_NANOS));
  }

  private boolean admits(int shard, Loop itsLoop) {
    if (outvoted || own.isUnsaved()) {
      return false;
    } else if (!hasGrown()) {
      return shard == ShardMap.ROOT || !own.isInDoubt();
    }
    long now = clock.nanos(itsLoop);
    return (isFounder(self) || now - rootUntilNanos < 0)
        && (shard == ShardMap.ROOT || now - leasedUntilNanos < 0);
  }

  private boolean hasGrown() {
    return own.get().hasGrown();
  }

  private static boolean isFounder(int node) {
    return node < ShardMap.SEATS;
  }
}
