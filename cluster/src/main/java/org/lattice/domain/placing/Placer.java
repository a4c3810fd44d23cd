package org.lattice.domain.placing;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.CopyReport.Role;
import org.lattice.domain.proto.ShardProto.Placement;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.domain.split.MapLog;
import org.lattice.domain.split.ShardParts;
import org.lattice.domain.split.Splitter;
import org.lattice.platform.Alarm;

/**
 * At the root's leader, keeps changing the map until every copy and leader is where it should be.
 * Each step follows from the map and the nodes' reports, so any later leader carries on.
 */
public final class Placer implements Feature {
  private static final long STEP_NANOS = 250 * MILLI;

  /** A new leader first hears every node, of which one may have a map that the root has lost. */
  private static final long LISTEN_NANOS = 1500 * MILLI;

  /** The reports show a hand-over well within this. */
  private static final long HAND_OVER_NANOS = 2 * SECOND;

  /** Long enough for a new node to warm up, and for the hand-overs to it. */
  private static final long RESHAPED_NANOS = 120 * SECOND;

  private final ShardParts parts;
  private final Neighbours node;
  private final MapLog log;
  private final Splitter splitter;
  private final SplitPlan splits;
  private final SeatCalls calls;
  private final Respite respite;
  private final Alarm next;

  /** Null unless this is the root's leader. */
  private @Nullable Moves moves;

  private LeaderPlan.@Nullable HandOver asked;
  private @Nullable Split forked;
  private boolean changing;
  private long ledNanos;
  private long changedNanos;
  private long handedOverNanos;
  private List<Placement> placed = List.of();
  private long reshapedUntilNanos;

  public Placer(ShardParts parts, Neighbours node, MapLog log, Splitter splitter) {
    this.splitter = splitter;
    this.splits = new SplitPlan(node.splitLimits(), parts.loop().nanos());
    this.parts = parts;
    this.node = node;
    this.log = log;
    this.calls = new SeatCalls(parts, node);
    this.respite = new Respite(parts.loop());
    this.next = new Alarm(parts.loop(), this::step);
    log.listen(
        () -> {
          changedNanos = parts.loop().nanos();
          wake();
        });
  }

  /** Whether the root's leader has nothing left to do, by what one node has heard. */
  public static boolean isSettled(ShardMap map, Roll roll) {
    Nodes nodes = new Nodes(map, roll);
    return !map.hasChanged()
        || (map.pending() == null
            && map.members().stream()
                .allMatch(
                    member -> nodes.mayLead(member.getNode()) || roll.isSlow(member.getNode()))
            && map.shards().stream()
                .allMatch(
                    one -> one.move() == null && roll.leader(one) >= 0 && roll.canSpare(one, -1))
            && SeatPlan.next(nodes, Set.of()).equals(map)
            && new LeaderPlan(nodes).next().isEmpty());
  }

  @Override
  public void setLeading(boolean leading) {
    if (!leading || !log.isRoot()) {
      moves = null;
    } else if (moves == null) {
      moves = new Moves(parts.loop(), calls, respite, this::wake);
      respite.begin(nodes(node.map()));
      ledNanos = parts.loop().nanos();
      handedOverNanos = ledNanos;
      changedNanos = ledNanos;
      placed = node.map().row().getPlacementsList();
      reshapedUntilNanos = ledNanos;
      node.roll().listen(() -> parts.loop().execute(this::heard));
      wake();
    }
  }

  private void heard() {
    Split split = node.map().pending();
    if (split != null && !split.equals(forked) && hasForked(split)) {
      // Nodes with no copy wait for the new map, so the parent is asked again at once.
      forked = split;
      parts.shards().calls().repeatAll();
    }
    if (node.map().shards().stream().anyMatch(shard -> shard.move() != null)) {
      wake();
    }
  }

  private boolean hasForked(Split split) {
    return node.map().holding(split.getKey()).nodes().stream()
        .anyMatch(one -> node.roll().copy(one, split.getChild(), Role.SEAT).getReady());
  }

  private void wake() {
    next.within(0);
  }

  private void step() {
    if (moves == null) {
      return;
    }
    next.after(STEP_NANOS);
    if (changing || (!node.map().hasChanged() && node.splitLimits().equals(SplitLimits.NEVER))) {
      return;
    }
    ShardMap now = log.map();
    if (log.isOutrankedByLostHistory(now)) {
      await(log.outrank());
      return;
    }
    if (log.isBehind()) {
      await(log.catchUp());
      return;
    }
    if (now.pending() != null) {
      respite.begin(nodes(now));
    }
    ShardMap map = moves.advance(nodes(now));
    long nanos = parts.loop().nanos();
    // A domain that never grows keeps its first map, and so no file of it.
    if (now.hasChanged() && nanos - ledNanos >= LISTEN_NANOS) {
      map =
          SeatPlan.next(
              nodes(
                  Membership.refresh(
                      nodes(map), map.row().equals(now.row()) ? nanos - changedNanos : 0)),
              moves.failedNewcomers());
    }
    if (!map.row().equals(now.row())) {
      await(log.change(map));
    } else {
      nextHandOver(map, nanos).ifPresent(this::handOver);
      if (nanos - ledNanos >= LISTEN_NANOS && !parts.ledger().isRecovering()) {
        splits
            .next(nodes(map), nanos, splitter::maySplit)
            .ifPresent(busy -> await(splitter.splitOff(busy.number(), 2)));
      }
    }
  }

  private Optional<LeaderPlan.HandOver> nextHandOver(ShardMap map, long nanos) {
    if (!map.row().getPlacementsList().equals(placed)) {
      placed = map.row().getPlacementsList();
      reshapedUntilNanos = nanos + RESHAPED_NANOS;
    }
    LeaderPlan plan = new LeaderPlan(nodes(map));
    return reshapedUntilNanos - nanos > 0 ? plan.nextAfterReshaping() : plan.next();
  }

  private void handOver(LeaderPlan.HandOver wanted) {
    long nanos = parts.loop().nanos();
    boolean lastIsDone = asked != null && node.roll().leader(asked.shard()) == asked.to();
    if (respite.isOver() && (lastIsDone || nanos - handedOverNanos >= HAND_OVER_NANOS)) {
      respite.begin(nodes(node.map()));
      handedOverNanos = nanos;
      asked = wanted;
      calls.ask(wanted);
    }
  }

  private Nodes nodes(ShardMap map) {
    return new Nodes(map, node.roll());
  }

  private void await(CompletableFuture<Boolean> change) {
    changing = true;
    var _ =
        change.whenComplete(
            (_, _) -> {
              changing = false;
              wake();
            });
  }
}
