package org.lattice.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.lattice.platform.StoreFiles.Room;
import org.lattice.replication.copy.Rebuild;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.raft.Member;
import org.lattice.replication.scope.Scope;

/**
 * How much log a node keeps for a sibling or a guest that lacks it: as much as is quicker to apply
 * than the store is to copy, if the disk can spare that. See journal/how-much-log.md.
 */
final class Retention {
  /** A copy is wasted if the log has moved on when it ends, so one that is at work gets more. */
  private static final int CATCH_UP_FACTOR = 8;

  /** On a tight disk, this part of the least allowance still lets a node restart or be rebuilt. */
  private static final int TIGHT_DIVISOR = 16;

  /** Bounds the log's index in memory when entries are tiny. */
  private static final long MOST_ENTRIES = 2_000_000;

  /** Each is an open file. */
  private static final long MOST_SEGMENTS = 8192;

  private static final long GUEST_SILENCE_NANOS = SECONDS.toNanos(10);

  private final Scope scope;
  private final ReplicaSettings settings;
  private final DiskLog log;
  private final Member member;
  private long storeBytes;

  /** The size at which the log would reach the disk's reserve, if nothing else grew. */
  private long roomBytes = Long.MAX_VALUE;

  private boolean expectsGuest;
  private long guestIndex;
  private long guestNanos;

  Retention(Scope scope, ReplicaSettings settings, DiskLog log, Member member) {
    this.scope = scope;
    this.settings = settings;
    this.log = log;
    this.member = member;
  }

  void measured(Room room) {
    storeBytes = room.storeBytes();
    roomBytes = room.spareBytes().map(spare -> logBytes() + spare).orElse(0L);
  }

  private long logBytes() {
    return log.bytesBetween(log.first(), log.last());
  }

  /** Whether there is log to give up if others fill the disk. */
  boolean canYield() {
    return logBytes() > leastBytes() + 2 * settings.flushBytes();
  }

  private long leastBytes() {
    return settings.absenceBytes() / TIGHT_DIVISOR;
  }

  void expectGuest(boolean expected) {
    if (expected && !expectsGuest) {
      guestHolds(0);
    }
    expectsGuest = expected;
  }

  void guestHolds(long index) {
    guestIndex = index;
    guestNanos = scope.nanos();
  }

  /** Whoever else has a copy has this entry. */
  long firstNeeded() {
    long everywhere = scope.peers().isEmpty() ? log.last() : member.everywhereIndex();
    return expectsGuest ? Math.min(everywhere, guestIndex) : everywhere;
  }

  /** Entries before this one need not be kept for anyone else. */
  long firstWanted() {
    long first = firstFor(member.everywhereIndex(), member.expectsEveryone());
    if (expectsGuest) {
      boolean atWork = scope.nanos() - guestNanos < GUEST_SILENCE_NANOS;
      first = Math.min(first, firstFor(guestIndex, atWork));
    }
    // A margin lets a sibling whose disk lost a little be repaired from the log.
    first = Math.min(first, log.indexBefore(settings.flushBytes() / 2));
    return Math.max(first, log.last() - MOST_ENTRIES);
  }

  /**
   * @param held 0 if unknown
   */
  private long firstFor(long held, boolean atWork) {
    long worth = Math.max(settings.absenceBytes(), storeBytes / Rebuild.FILE_BYTES_PER_LOG_BYTE);
    if (atWork) {
      worth *= CATCH_UP_FACTOR;
    } else if (held > 0 && held < log.first()) {
      worth = 0;
    }
    long most = Math.min(roomBytes, MOST_SEGMENTS * settings.segmentBytes());
    return Math.max(held, log.indexBefore(Math.max(leastBytes(), Math.min(worth, most))));
  }
}
