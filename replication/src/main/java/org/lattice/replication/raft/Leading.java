package org.lattice.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.replication.log.DiskLog;

/**
 * One term as leader. A commit needs only one follower's disk, so new entries go to the follower
 * that is furthest ahead. The other gets them once they are committed, and can then apply them
 * without waiting for a sync, or as soon as the commit is late. See journal/the-third-disk.md.
 */
final class Leading {
  /** The most that may wait to be committed, applied or written to this node's disk. */
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  /** A leader that is this busy will stall, and so would any that replaced it. */
  private static final double STRAINED_SHARE = 0.85;

  /** So many go to both followers at once after two late commits in a row. */
  private static final int HURRIED_ENTRIES = 32;

  private final Parts parts;
  private final DiskLog log;
  private final int term;
  private final long openingIndex;
  private final Map<Integer, EntryFeed> feeds = new TreeMap<>();
  private final Alarm heartbeat;
  private final Alarm late;
  private final Runnable unfit;
  private final Member.Owner owner;
  private final Load load;
  private long steadyFromNanos;
  private long proposedNanos;
  private long frozenNanos;
  private long writtenIndex;
  private long writtenNanos;
  private boolean brisk;
  private @Nullable EntryFeed foremost;

  /** Entries up to this one go to both followers, committed or not. */
  private long hurriedIndex;

  /**
   * @param unfit runs if the leader has lost its majority, or its disk is far behind the others
   */
  Leading(Parts parts, Member.Owner owner, Runnable unfit) {
    this.parts = parts;
    this.unfit = unfit;
    this.owner = owner;
    load = parts.scope().newLoad();
    proposedNanos = parts.scope().nanos();
    writtenNanos = proposedNanos;
    steadyFromNanos = proposedNanos + Timing.WARM_UP;
    log = parts.log();
    term = parts.core().term();
    openingIndex = log.last();
    hurriedIndex = openingIndex;
    heartbeat = new Alarm(parts.scope(), this::tick);
    late = new Alarm(parts.scope(), this::commitIsLate);
    for (int peer : parts.scope().peers()) {
      feeds.put(peer, new EntryFeed(parts, this, peer, openingIndex - 1));
      heartbeat.after(Timing.HEARTBEAT);
    }
  }

  int term() {
    return term;
  }

  /** The entry that opened the term. */
  long openingIndex() {
    return openingIndex;
  }

  EntryFeed feed(int follower) {
    return requireNonNull(feeds.get(follower));
  }

  /** No later entry has been committed, by this leader, an earlier one, or a follower. */
  long readIndex() {
    return Math.max(openingIndex, Math.max(parts.core().commitIndex(), log.durable()));
  }

  long everywhereIndex() {
    long index = log.durable();
    for (EntryFeed feed : feeds.values()) {
      index = Math.min(index, feed.match());
    }
    return index;
  }

  boolean expectsEveryone() {
    boolean all = true;
    for (EntryFeed feed : feeds.values()) {
      all &= feed.isExpected();
    }
    return all;
  }

  /** For how long no follower has answered. */
  long silentNanos() {
    long now = parts.scope().nanos();
    long least = feeds.isEmpty() ? 0 : Long.MAX_VALUE;
    for (EntryFeed feed : feeds.values()) {
      least = Math.min(least, now - feed.heardNanos());
    }
    return least;
  }

  boolean isBacked() {
    return silentNanos() < Timing.SUSPICION;
  }

  /** Whether followers should miss this leader soon. */
  boolean isWarm() {
    return parts.scope().nanos() - steadyFromNanos >= 0 && !owner.isCostlyToReplace();
  }

  boolean isBrisk() {
    return brisk;
  }

  boolean propose(ByteString payload, long applied) {
    if (log.last() - parts.core().commitIndex() >= RaftCore.MAX_UNCOMMITTED_ENTRIES
        || log.isFull()
        || log.bytesBetween(Math.min(applied, log.durable()), log.last()) >= MAX_BACKLOG_BYTES) {
      return false;
    }
    proposedNanos = parts.scope().nanos();
    if (!brisk && !feeds.isEmpty()) {
      brisk = true;
      heartbeat.after(Timing.BUSY_HEARTBEAT);
    }
    parts.core().propose(payload);
    sendEntries();
    parts.scope().flush();
    return true;
  }

  void sendNews() {
    sendEntries();
    feeds.values().forEach(EntryFeed::sendNotice);
  }

  /** Sends both followers all that there is. */
  void hurry() {
    hurriedIndex = Math.max(hurriedIndex, log.last());
    sendNews();
    parts.scope().flush();
  }

  /** Where every commit is late, as between distant nodes, waiting only delays one follower. */
  private void commitIsLate() {
    boolean again = parts.core().commitIndex() <= hurriedIndex;
    hurriedIndex = log.last() + (again ? HURRIED_ENTRIES : 0);
    hurry();
  }

  void end() {
    feeds.values().forEach(EntryFeed::end);
    heartbeat.cancel();
    late.cancel();
  }

  private void sendEntries() {
    for (EntryFeed feed : feeds.values()) {
      if (foremost == null
          || foremost.isAbsent()
          || (!feed.isAbsent() && feed.match() > foremost.match())) {
        foremost = feed;
      }
    }
    long forBoth = Math.max(hurriedIndex, parts.core().commitIndex());
    for (EntryFeed feed : feeds.values()) {
      feed.sendEntries(feed.equals(foremost) ? log.last() : Math.min(log.last(), forBoth));
    }
    if (forBoth < log.last() && foremost != null) {
      late.within(Timing.LATE_COMMIT);
    } else {
      late.cancel();
    }
  }

  /** A log that is full falls no further behind, so then time tells. */
  private boolean isDiskBehind() {
    long now = parts.scope().nanos();
    long committed = parts.core().commitIndex();
    if (log.durable() != writtenIndex || log.durable() >= committed) {
      writtenIndex = log.durable();
      writtenNanos = now;
    }
    return log.bytesBetween(log.durable(), committed) >= MAX_BACKLOG_BYTES / 2
        || (log.isFull() && now - writtenNanos >= Timing.SUSPICION);
  }

  private void tick() {
    long strainEndNanos = parts.scope().nanos() + Timing.STRAIN;
    if (load.share() > STRAINED_SHARE && strainEndNanos - steadyFromNanos > 0) {
      steadyFromNanos = strainEndNanos;
    }
    // Time for which this node was frozen itself says nothing about its followers.
    long silent = silentNanos();
    frozenNanos = Math.min(silent, frozenNanos + heartbeat.lateNanos());
    silent -= silent < Timing.LONGEST_FREEZE ? frozenNanos : 0;
    if (silent >= Timing.CONTACT || parts.diskHangs() || isDiskBehind()) {
      unfit.run();
    } else {
      if (silent >= Timing.LEAST_SUSPICION) {
        owner.seemsCutOff();
      }
      brisk = !feeds.isEmpty() && parts.scope().nanos() - proposedNanos < Timing.CONTACT;
      feeds.values().forEach(EntryFeed::tick);
      parts.scope().flush();
      heartbeat.after(brisk ? Timing.BUSY_HEARTBEAT : Timing.HEARTBEAT);
    }
  }
}
