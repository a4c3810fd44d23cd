package org.lattice.replication.raft;

import org.lattice.replication.log.DiskLog;
import org.lattice.replication.proto.ReplicationProto.Append;
import org.lattice.replication.proto.ReplicationProto.Appended;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Refused;
import org.lattice.replication.scope.LogMemory;

/**
 * What a leader sends one follower. Entries go out as they come, without waiting for answers, up to
 * a window of bytes. A refusal says where to go back to.
 */
final class EntryFeed {
  private static final long LIVE_WINDOW_BYTES = 8 << 20;

  /** Smaller, because a follower that catches up makes the leader's loop read from disk. */
  private static final long CATCH_UP_WINDOW_BYTES = 1 << 20;

  private static final long BATCH_BYTES = 256 << 10;

  private final Parts parts;
  private final DiskLog log;
  private final Leading leadership;
  private final int follower;
  private final LogMemory.Share underWay;
  private long match;
  private long sent;
  private long windowStart;
  private long commitSent;
  private long durableSent;
  private boolean commitsItself;
  private boolean fitToLead;
  private long heardNanos;
  private long rebuildingNanos;
  private int attempt;
  private boolean absent;

  EntryFeed(Parts parts, Leading leadership, int follower, long sent) {
    this.parts = parts;
    this.leadership = leadership;
    this.follower = follower;
    this.sent = sent;
    log = parts.log();
    underWay = parts.scope().share(LogMemory.Use.UNACKNOWLEDGED, follower);
    windowStart = sent;
    heardNanos = parts.scope().nanos();
    rebuildingNanos = heardNanos;
  }

  long match() {
    return match;
  }

  long heardNanos() {
    return heardNanos;
  }

  /** Whether the follower has lately been taking entries, or getting ready to. */
  boolean isExpected() {
    long now = parts.scope().nanos();
    return Math.min(now - heardNanos, now - rebuildingNanos) < Timing.EXPECTED;
  }

  void onRebuilding() {
    rebuildingNanos = parts.scope().nanos();
  }

  boolean isAbsent() {
    return absent;
  }

  void sendEntries(long upTo) {
    while (!absent && sent < upTo && hasRoom()) {
      Append.Builder append = begin();
      append.addAllEntries(
          Batches.read(log, sent, upTo, Math.min(BATCH_BYTES, underWay.roomBytes())));
      sent += append.getEntriesCount();
      count();
      send(append);
    }
  }

  private boolean hasRoom() {
    long window = log.isCached(sent + 1) ? LIVE_WINDOW_BYTES : CATCH_UP_WINDOW_BYTES;
    return log.bytesBetween(windowStart, sent) < window && !underWay.isFull();
  }

  private void count() {
    underWay.holds(Math.max(0, log.bytesBetween(windowStart, sent)));
  }

  void end() {
    underWay.holds(0);
  }

  /** Whether the follower has been sent the whole log, and has lately said that it could lead. */
  boolean couldTakeOver() {
    return fitToLead
        && !absent
        && sent == log.last()
        && parts.scope().nanos() - heardNanos < Timing.LEAST_SUSPICION;
  }

  /**
   * Tells the follower what it needs to commit, if no entry has carried that. It gets no answer.
   */
  void sendNotice() {
    long committed = parts.core().commitIndex();
    boolean news =
        commitsItself
            ? Math.min(Math.max(committed, log.durable()), sent) > Math.max(commitSent, durableSent)
            : Math.min(committed, sent) > commitSent;
    if (!absent && news) {
      send(begin());
    }
  }

  /** Sends a heartbeat, unless the follower is answering entries. Its answer reveals any loss. */
  void tick() {
    long silentNanos = parts.scope().nanos() - heardNanos;
    absent |= silentNanos > Timing.CONTACT;
    if (!leadership.isBrisk() || silentNanos >= Timing.BUSY_HEARTBEAT / 2) {
      send(begin().setHeartbeat(true));
    }
  }

  void disconnected() {
    absent = true;
    underWay.holds(0);
  }

  void onAppended(Appended appended) {
    heard();
    commitsItself = appended.getCommitsItself();
    fitToLead = appended.getFitToLead();
    long index = appended.getIndex();
    if (index > match) {
      match = index;
      parts.core().matched(follower, index);
    }
    sent = Math.max(sent, index);
    windowStart = Math.max(windowStart, index);
    count();
  }

  void onRefused(Refused refusal) {
    heard();
    fitToLead = false;
    if (refusal.getAttempt() == attempt) {
      attempt++;
      sent = Math.min(sent, refusal.getRetryAfterIndex());
      windowStart = sent;
      count();
      commitSent = 0;
      durableSent = 0;
      if (sent < match) {
        match = sent;
        parts.core().unmatched(follower, match);
      }
    }
  }

  private void heard() {
    heardNanos = parts.scope().nanos();
    absent = false;
  }

  /** A follower that is not heard cannot pass on its clients' edits, so it must not serve. */
  private boolean isHeard() {
    return parts.scope().nanos() - heardNanos < Timing.LAG;
  }

  private Append.Builder begin() {
    // A follower that lacks even the first entry will see that it must rebuild.
    sent = Math.max(sent, log.first());
    return Append.newBuilder()
        .setPreviousIndex(sent)
        .setPreviousTerm(log.position(sent).term())
        .setCommitIndex(parts.core().commitIndex())
        .setDurableIndex(log.durable())
        .setFirstIndex(log.first())
        .setEverywhereIndex(leadership.everywhereIndex())
        .setExpectsEveryone(leadership.expectsEveryone())
        .setAttempt(attempt)
        .setBacked(leadership.isBacked() && isHeard())
        .setWarm(leadership.isWarm())
        .setBrisk(leadership.isBrisk());
  }

  private void send(Append.Builder append) {
    commitSent = Math.min(append.getCommitIndex(), sent);
    durableSent = Math.min(append.getDurableIndex(), sent);
    parts.send(follower, Envelope.newBuilder().setAppend(append));
  }
}
