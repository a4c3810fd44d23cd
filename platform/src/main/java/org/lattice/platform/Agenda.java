package org.lattice.platform;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's scheduler, for all the shards and sockets that share it. It does queued work in short
 * slices, by {@link Rank}, and keeps its {@link Thrift}. Between slices the loop reads its input
 * and writes to its siblings. Used on the loop. See journal/one-scheduler.md.
 */
public final class Agenda {
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(800);
  private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(40);

  /** A step counts as about a socket's write, which is only made when the turn ends. */
  private static final long LEAST_STEP_NANOS = SLICE_NANOS / 64;

  private static final long LEAST_REST_NANOS = MICROSECONDS.toNanos(50);

  /** Work that can wait fills the loop up to this. The collector and the disks need the rest. */
  private static final double FULL_SHARE = 0.75;

  private final Loop loop;
  private final Map<Rank, Line> lines = new EnumMap<>(Rank.class);
  private final List<Line> live;
  private final Line awaited;
  private final Line owed;
  private final Line background;
  private final Thrift thrift;
  private final Alarm rested;
  private final Runnable serve = this::serve;
  private final Runnable serveTheRest = this::serveTheRest;

  private boolean serving;
  private long dueNanos;

  /** How long the loop's other work kept the present slices waiting. */
  private long waitedNanos;

  /** The processor time of all work that was not live. */
  private long deferredNanos;

  /** The same by the clock. */
  private long deferredBusyNanos;

  private long owedBusyNanos;

  // Made on the loop, whose clock they read.
  private @Nullable Load liveLoad;
  private @Nullable Load owedLoad;

  public Agenda(Loop loop) {
    this.loop = loop;
    for (Rank rank : Rank.values()) {
      lines.put(rank, new Line(rank));
    }
    this.live = List.of(line(Rank.URGENT), line(Rank.LOCAL), line(Rank.AUDIENCE));
    this.awaited = line(Rank.AWAITED);
    this.owed = line(Rank.OWED);
    this.background = line(Rank.BACKGROUND);
    this.thrift = new Thrift(loop, () -> loop.processorNanos() - deferredNanos);
    this.rested = new Alarm(loop, this::wake);
  }

  /** See {@link Loop#work}. */
  void add(Rank rank, BooleanSupplier step) {
    line(rank).steps.add(step);
    if (!serving && restNanos() == 0) {
      serving = true;
      dueNanos = loop.nanos();
      loop.execute(serve);
    }
  }

  public Thrift thrift() {
    return thrift;
  }

  /**
   * How much of the time has lately gone to what typing causes, from 0 to 1: live work, and as much
   * owed work as does not give way to it.
   */
  public double occupancy() {
    return liveOccupancy() + Math.min(owedShare(), Rank.OWED.leastShare);
  }

  private double owedShare() {
    if (owedLoad == null) {
      owedLoad = new Load(loop, () -> owedBusyNanos);
    }
    return owedLoad.share();
  }

  /**
   * How much of the time live work has lately kept the loop busy. Waiting for a core counts, so the
   * rest gives way when the node's cores are short.
   */
  private double liveOccupancy() {
    if (liveLoad == null) {
      liveLoad = new Load(loop, () -> loop.busyNanos() - deferredBusyNanos);
    }
    return liveLoad.share();
  }

  private Line line(Rank rank) {
    return requireNonNull(lines.get(rank));
  }

  private void wake() {
    if (!serving) {
      serving = true;
      dueNanos = loop.nanos() - rested.lateNanos();
      serve();
    }
  }

  private void serve() {
    waitedNanos = loop.nanos() - dueNanos;
    for (Line line : live) {
      line.serve();
    }
    serving = restNanos() == 0;
    if (serving) {
      loop.atEndOfTurn(serveTheRest);
    }
  }

  /** After the turn's writes, so that none waits for it, and their time earns no longer slice. */
  private void serveTheRest() {
    if (awaited.isDue() || owed.isDue() || background.isDue()) {
      long start = loop.nanos();
      long since = loop.processorNanos();
      awaited.serveAndRest(FULL_SHARE - thrift.liveShare());
      double idle = awaited.steps.isEmpty() ? FULL_SHARE - liveOccupancy() : 0;
      double forChores = background.steps.isEmpty() ? 0 : Rank.BACKGROUND.leastShare;
      owedBusyNanos += owed.serveAndRest(idle - forChores);
      background.serveAndRest(idle - owedShare());
      deferredBusyNanos += loop.nanos() - start;
      deferredNanos += loop.processorNanos() - since;
    }
    dueNanos = loop.nanos();
    serving = restNanos() == 0;
    if (serving) {
      loop.execute(serve);
    }
  }

  /** Until some work is due. Unless that is now, it sets the alarm. */
  private long restNanos() {
    long wait = Long.MAX_VALUE;
    for (Line line : lines.values()) {
      wait = line.steps.isEmpty() ? wait : Math.min(wait, line.restNanos());
    }
    if (wait > 0 && wait < Long.MAX_VALUE) {
      rested.within(wait);
    }
    return wait;
  }

  /** The work of one rank. Its steps take turns, a slice each at most. */
  private final class Line {
    final Rank rank;
    final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();
    private long restedNanos;
    private long restNanos;

    Line(Rank rank) {
      this.rank = rank;
    }

    long restNanos() {
      return restNanos <= 0 ? 0 : Math.max(0, restedNanos + restNanos - loop.nanos());
    }

    boolean isDue() {
      return !steps.isEmpty() && restNanos() == 0;
    }

    /** Returns the time taken. A full loop has few turns, so a wait earns a longer slice. */
    long serve() {
      if (steps.isEmpty()) {
        return 0;
      }
      long start = loop.nanos();
      long earned = (long) (waitedNanos * rank.leastShare / (1 - rank.leastShare));
      long slice = Math.clamp(earned, SLICE_NANOS, LONGEST_SLICE_NANOS);
      long took = 0;
      boolean more = false;
      for (long least = 0; Math.max(least, took) < slice && !steps.isEmpty(); ) {
        more = run(steps.getFirst());
        if (!more) {
          steps.removeFirst();
        }
        least += LEAST_STEP_NANOS;
        took = loop.nanos() - start;
      }
      if (more) {
        steps.addLast(steps.removeFirst());
      }
      return took;
    }

    /** Returns the time taken. */
    long serveAndRest(double idleShare) {
      if (!isDue()) {
        return 0;
      }
      double share = Math.max(rank.leastShare, idleShare);
      // A short job after a lull needs no rest, and so sets no timer for the next.
      long saved =
          restNanos == 0 ? 0 : Math.clamp(loop.nanos() - restedNanos - restNanos, 0, SLICE_NANOS);
      // A pause of the whole process is not work to rest from.
      long work = Math.min(serve(), LONGEST_SLICE_NANOS);
      long rest = (long) (work * (1 - share) / share) - saved;
      restedNanos = loop.nanos();
      restNanos = steps.isEmpty() ? rest : Math.max(LEAST_REST_NANOS, rest);
      return work;
    }

    private static boolean run(BooleanSupplier step) {
      try {
        return step.getAsBoolean();
      } catch (StorageException _) {
        return false; // It ends only this work: the store has told its log.
      }
    }
  }
}
