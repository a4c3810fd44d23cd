package org.lattice.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import org.lattice.platform.DurableStore;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.scope.Scope;

/**
 * Takes entries through the rest of their life: applied, settled in the store, flushed with it, and
 * dropped from the log once no sibling is likely to ask for them.
 */
final class Applier {
  /** A backlog is applied in slices, so that the loop keeps answering heartbeats. */
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

  private static final int SLICE_ENTRIES = 64;

  /** Bounds the log's index in memory when entries are tiny. */
  private static final long MAX_ABSENCE_ENTRIES = 2_000_000;

  private final Scope scope;
  private final ReplicaSettings settings;
  private final DiskLog log;
  private final DurableStore store;
  private long applied;
  private Position settled;
  private long flushed;
  private boolean flushing;
  private long everywhereIndex;

  Applier(Scope scope, ReplicaSettings settings, DiskLog log, Position settled) {
    this.scope = scope;
    this.settings = settings;
    this.log = log;
    this.settled = settled;
    store = scope.storage().store();
    applied = settled.index();
    flushed = settled.index();
  }

  long applied() {
    return applied;
  }

  Position settled() {
    return settled;
  }

  void applySlice(ReplicatedLog.StateMachine machine, long commitIndex) {
    long end = Math.min(commitIndex, applied + SLICE_ENTRIES);
    long startNanos = scope.nanos();
    while (applied < end && !scope.hasEnded()) {
      ByteString payload = log.read(applied + 1).payload();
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

  void everywhere(long index) {
    everywhereIndex = index;
  }

  void settle(long index) {
    checkArgument(index <= applied, "entry %s is settled, but only %s is applied", index, applied);
    if (index > settled.index()) {
      settled = log.position(index);
      SettledMark.write(store, settled);
      flushIfDue();
    }
  }

  private void flushIfDue() {
    if (flushing || log.bytesBetween(flushed, settled.index()) < settings.flushBytes()) {
      return;
    }
    flushing = true;
    long target = settled.index();
    scope.inBackground(
        store::flush,
        () -> {
          flushing = false;
          flushed = target;
          compact();
          flushIfDue();
        });
  }

  private void compact() {
    // A margin lets a sibling whose disk lost a little be repaired from the log.
    long unwanted = Math.min(everywhereIndex, log.indexBefore(settings.flushBytes() / 2));
    long tooOld =
        Math.max(log.indexBefore(settings.absenceBytes()), log.last() - MAX_ABSENCE_ENTRIES);
    log.compact(Math.min(flushed, Math.max(unwanted, tooOld)));
  }
}
