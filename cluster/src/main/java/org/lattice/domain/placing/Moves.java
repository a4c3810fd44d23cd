package org.lattice.domain.placing;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.CopyReport.Role;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.Move.Stage;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.platform.Loop;

/**
 * Takes each move through its stages, for one leadership of the root. See journal/moving-seats.md.
 */
final class Moves {
  /** A newcomer that is silent for longer is given up. */
  private static final long ABSENT_NANOS = 30 * SECOND;

  /** A copy that gets no further for this long is given up, and its newcomer is avoided. */
  private static final long STALLED_NANOS = Nodes.DEAD_NANOS;

  private static final long AVOIDED_NANOS = 6 * STALLED_NANOS;
  private static final long AFTER_FAILURE_NANOS = 3 * SECOND;
  private static final long AFTER_HAND_OVER_NANOS = 200 * MILLI;

  private final Loop loop;
  private final SeatCalls calls;
  private final Respite respite;
  private final Runnable answered;

  /** By shard. */
  private final Map<Integer, Attempt> attempts = new HashMap<>();

  /** By shard, when its seat may next be vacated. */
  private final Map<Integer, Long> dueNanos = new HashMap<>();

  /** By shard, while it has a move. */
  private final Map<Integer, Progress> progress = new HashMap<>();

  /** By node, when a copy to it was given up. */
  private final Map<Integer, Long> failedNanos = new HashMap<>();

  /** When the newcomer last got further, and when the other two seats were last ready. */
  private record Progress(long copiedBytes, long copiedNanos, long sparedNanos) {}

  /** A vacancy that this leader has asked for. {@code vacated} is null until it is in the map. */
  private record Attempt(long since, @Nullable CompletableFuture<Void> vacated) {}

  Moves(Loop loop, SeatCalls calls, Respite respite, Runnable answered) {
    this.loop = loop;
    this.calls = calls;
    this.respite = respite;
    this.answered = answered;
  }

  /** The map with every move that can go on in its next stage. */
  ShardMap advance(Nodes nodes) {
    ShardMap map = nodes.map();
    for (Shard shard : nodes.map().shards()) {
      Move move = shard.move();
      if (move != null) {
        Stage next =
            switch (move.getStage()) {
              case VACANT -> afterVacant(nodes, shard, move);
              case SEATED -> afterSeated(nodes, shard, move);
              default -> afterCopying(nodes, shard, move);
            };
        if (next == null) {
          progress.remove(shard.number());
        }
        if (next != move.getStage()) {
          map = map.moving(shard, next == null ? null : move.toBuilder().setStage(next));
        }
      }
    }
    return map;
  }

  Set<Integer> failedNewcomers() {
    failedNanos.values().removeIf(nanos -> loop.nanos() - nanos > AVOIDED_NANOS);
    return failedNanos.keySet();
  }

  /** Whether the move waits for what may never come. */
  private boolean isStuck(Nodes nodes, Shard shard, Move move) {
    long now = loop.nanos();
    CopyReport guest = nodes.roll().copy(move.getTo(), shard.number(), Role.GUEST);
    Progress before = progress.getOrDefault(shard.number(), new Progress(0, now, now));
    Progress after =
        new Progress(
            Math.max(before.copiedBytes(), guest.getCopiedBytes()),
            guest.getReady() || guest.getCopiedBytes() > before.copiedBytes()
                ? now
                : before.copiedNanos(),
            nodes.roll().canSpare(shard, move.getFrom()) ? now : before.sparedNanos());
    progress.put(shard.number(), after);
    if (now - after.copiedNanos() > STALLED_NANOS) {
      failedNanos.put(move.getTo(), now);
      return true;
    }
    return now - after.sparedNanos() > ABSENT_NANOS && SeatPlan.holdsUpRepair(nodes, shard, move);
  }

  private @Nullable Stage afterCopying(Nodes nodes, Shard shard, Move move) {
    boolean cannotBegin =
        nodes.roll().isStopping(move.getTo())
            && nodes.roll().copy(move.getTo(), shard.number(), Role.GUEST).getRole() != Role.GUEST;
    if (cannotBegin || isGone(nodes, move) || isStuck(nodes, shard, move)) {
      return null;
    }
    long now = loop.nanos();
    if (!maySeat(nodes, shard, move) || now - dueNanos.getOrDefault(shard.number(), now) < 0) {
      return Stage.COPYING;
    }
    // A copy that serves nobody is replaced at once, since the shard has only two without it.
    if (nodes.roll().seat(move.getFrom(), shard).getReady()) {
      if (!respite.isOver() || respite.awaitsClients(nodes, move.getFrom())) {
        return Stage.COPYING;
      }
      respite.begin(nodes);
    }
    if (nodes.roll().seat(move.getFrom(), shard).getLeading()) {
      calls.ask(new LeaderPlan(nodes).awayFrom(shard, move.getFrom()));
      dueNanos.put(shard.number(), loop.nanos() + AFTER_HAND_OVER_NANOS);
      return Stage.COPYING;
    }
    attempts.put(shard.number(), new Attempt(nodes.map().stamp().getVersion() + 1, null));
    return Stage.VACANT;
  }

  /** An earlier leader's vacancy is given up, since the seats may have given up on it too. */
  private Stage afterVacant(Nodes nodes, Shard shard, Move move) {
    Attempt attempt = attempts.get(shard.number());
    if (attempt != null && attempt.since() == move.getSince() && maySeat(nodes, shard, move)) {
      CompletableFuture<Void> vacated = attempt.vacated();
      if (vacated == null) {
        vacated = calls.vacate(shard, move);
        var _ = vacated.whenComplete((_, _) -> answered.run());
        attempts.put(shard.number(), new Attempt(move.getSince(), vacated));
      }
      if (!vacated.isCompletedExceptionally()) {
        return vacated.isDone() ? Stage.SEATED : Stage.VACANT;
      }
    }
    attempts.remove(shard.number());
    dueNanos.put(shard.number(), loop.nanos() + AFTER_FAILURE_NANOS);
    return Stage.COPYING;
  }

  private static @Nullable Stage afterSeated(Nodes nodes, Shard shard, Move move) {
    return nodes.roll().seat(move.getTo(), shard).getReady() || isGone(nodes, move)
        ? null
        : Stage.SEATED;
  }

  private static boolean isGone(Nodes nodes, Move move) {
    return nodes.isLeaving(move.getTo()) || nodes.roll().silentNanos(move.getTo()) > ABSENT_NANOS;
  }

  private static boolean maySeat(Nodes nodes, Shard shard, Move move) {
    return nodes.roll().copy(move.getTo(), shard.number(), Role.GUEST).getReady()
        && nodes.roll().canSpare(shard, move.getFrom());
  }
}
