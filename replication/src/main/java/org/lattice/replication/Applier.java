package org.lattice.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.platform.Alarm;
import org.lattice.platform.DurableStore;
import org.lattice.platform.StoreFiles.Room;
import org.lattice.replication.copy.Arrivals;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.raft.Member;
import org.lattice.replication.scope.Scope;

/**
 * Takes entries through the rest of their life: applied, settled in the store, flushed with it, and
 * dropped from the log once no sibling is likely to ask for them.
 */
final class Applier {
  /** A backlog is applied in slices, so that the loop keeps answering heartbeats. */
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

  private static final int SLICE_ENTRIES = 64;

  /** Other shards may fill the disk while this one is idle. */
  private static final long MEASURE_NANOS = SECONDS.toNanos(5);

  private final Scope scope;
  private final Retention retention;
  private final Alarm remeasure;
  private final DiskLog log;
  private final DurableStore store;
  private final Member member;

  /** Differs from node to node, so that a majority's disks are not busy with a flush at once. */
  private final long flushBytes;

  private long applied;
  private Position settled;
  private long flushed;
  private boolean flushing;

  /** The entry that was applied last is not finished, so none follows. */
  private boolean held;

  /** The state machine is not ready for the next. */
  private boolean waiting;

  Applier(
      Scope scope,
      ReplicaSettings settings,
      DiskLog log,
      Member member,
      Retention retention,
      Position settled) {
    this.member = member;
    this.scope = scope;
    this.retention = retention;
    remeasure = new Alarm(scope, () -> measureAfter(() -> {}, () -> {}));
    this.log = log;
    this.settled = settled;
    store = scope.storage().store();
    flushBytes = settings.flushBytes() - scope.random().nextLong(settings.flushBytes() / 3 + 1);
    applied = settled.index();
    // Counting from here, a node that restarts often still compacts.
    flushed = log.first();
  }

  long applied() {
    return applied;
  }

  Position settled() {
    return settled;
  }

  boolean isHeld() {
    return held;
  }

  void hold() {
    held = true;
  }

  /** The held entry is finished, and all of its effects are in the store. */
  void release() {
    held = false;
    settle(applied);
  }

  /** The state machine has been closed at the held entry, and goes on from the settled one. */
  void rewind() {
    held = false;
    applied = settled.index();
  }

  boolean isWaiting() {
    return waiting;
  }

  /** {@code resume} runs at the end of a wait for the state machine. */
  void applySlice(ReplicatedLog.StateMachine machine, Runnable resume) {
    Runnable ready =
        () -> {
          waiting = false;
          scope.execute(resume);
        };
    long end = Math.min(member.commitIndex(), applied + SLICE_ENTRIES);
    long startNanos = scope.nanos();
    while (applied < end && !held && !waiting && !scope.hasEnded()) {
      ByteString payload = log.read(applied + 1).payload();
      waiting = payload != null && !machine.isReadyFor(applied + 1, payload, ready);
      if (waiting) {
        break;
      }
      applied++;
      if (payload != null) {
        machine.apply(applied, payload.toByteArray());
      }
      if (scope.nanos() - startNanos > SLICE_NANOS) {
        break;
      }
    }
    log.uncache(applied);
  }

  void settle(long index) {
    checkArgument(index <= applied, "entry %s is settled, but only %s is applied", index, applied);
    if (index > settled.index()) {
      settled = log.position(index);
      SettledMark.write(store, settled);
      compact();
      flushIfDue();
    }
  }

  /** See {@link ReplicatedLog#forgetThrough}. */
  boolean forgetThrough(long index) {
    long first = log.firstInCleanFileAfter(index);
    if (first <= log.first()) {
      return !log.isDeleting();
    }
    if (first <= Math.min(flushed, retention.firstNeeded())) {
      log.compact(first);
    } else if (first > flushed && first <= settled.index() && !flushing) {
      flush();
    }
    return false;
  }

  private void flushIfDue() {
    if (!flushing && log.bytesBetween(flushed, settled.index()) >= flushBytes) {
      flush();
    }
  }

  private void flush() {
    flushing = true;
    long target = settled.index();
    measureAfter(
        () -> {
          store.flush();
          new Arrivals(store.files()).discard();
        },
        () -> {
          flushing = false;
          flushed = target;
          flushIfDue();
        });
  }

  private void measureAfter(Runnable job, Runnable done) {
    List<Room> found = new ArrayList<>();
    scope.inBackground(
        () -> {
          job.run();
          found.add(store.files().room());
        },
        () -> {
          retention.measured(found.getFirst());
          done.run();
          compact();
          if (retention.canYield()) {
            remeasure.after(MEASURE_NANOS);
          }
        });
  }

  private void compact() {
    log.compact(Math.min(flushed, retention.firstWanted()));
  }
}
