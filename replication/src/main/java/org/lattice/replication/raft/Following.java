package org.lattice.replication.raft;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.proto.ReplicationProto.Append;
import org.lattice.replication.proto.ReplicationProto.Appended;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Refused;

/**
 * One term under a leader. It acknowledges only what is on disk, and only when that is news.
 * Entries that arrive committed are written together, at the heartbeat that its silence brings.
 */
final class Following {
  /** Far less than a leader sends without an answer. */
  private static final long MOST_UNWRITTEN_BYTES = 128 << 10;

  private final Parts parts;
  private final Standing standing;
  private final int leader;
  private final int term;
  private final BooleanSupplier fitToLead;
  private long matched;
  private long acknowledged;
  private long leaderDurable;

  Following(Parts parts, Standing standing, int leader, int term, BooleanSupplier fitToLead) {
    this.fitToLead = fitToLead;
    this.standing = standing;
    this.parts = parts;
    this.leader = leader;
    this.term = term;
  }

  int leader() {
    return leader;
  }

  int term() {
    return term;
  }

  /** How far this node's log, on disk or not, is known to match the leader's. */
  long received() {
    return matched;
  }

  /** How far this node's disk is known to match the leader's log. */
  long held() {
    return Math.min(matched, parts.log().durable());
  }

  /** Whether the leader has another entry than this node, at a place that is committed here. */
  static boolean contradictsCommits(Parts parts, Append append) {
    long previous = append.getPreviousIndex();
    long index = Math.min(parts.core().commitIndex(), previous + append.getEntriesCount());
    if (index < previous) {
      return false;
    }
    int term =
        index == previous
            ? append.getPreviousTerm()
            : append.getEntries((int) (index - previous - 1)).getTerm();
    DiskLog log = parts.log();
    return index < log.first()
        ? term > log.position(log.first()).term()
        : term != log.position(index).term();
  }

  /** Returns whether the entries fit. */
  boolean onAppend(Append sent) {
    DiskLog log = parts.log();
    Append append = log.isFull() && matched == log.last() ? withoutEntries(sent) : sent;
    OptionalLong match = parts.core().append(leader, term, append);
    if (match.isEmpty()) {
      long last = parts.log().last();
      Refused.Builder refusal =
          Refused.newBuilder()
              .setAttempt(append.getAttempt())
              .setRetryAfterIndex(
                  append.getPreviousIndex() > last ? last : parts.core().commitIndex());
      parts.send(leader, Envelope.newBuilder().setRefused(refusal));
      return false;
    }
    matched = Math.max(matched, match.getAsLong());
    leaderDurable = Math.max(leaderDurable, append.getDurableIndex());
    if (append.getHeartbeat()
        || log.isFull()
        || !standing.isProven()
        || log.bytesBetween(log.durable(), log.last()) > MOST_UNWRITTEN_BYTES) {
      log.write();
    }
    boolean repeated = append.getEntriesCount() > 0 && match.getAsLong() <= acknowledged;
    if (append.getHeartbeat() || repeated) {
      acknowledge();
    }
    return true;
  }

  /** The leader learns that they were lost once there is room, or it would repeat them at once. */
  private Append withoutEntries(Append append) {
    return append.toBuilder()
        .clearEntries()
        .setPreviousIndex(matched)
        .setPreviousTerm(parts.log().position(matched).term())
        .build();
  }

  /** Commits what is on both this node's disk and the leader's. */
  void inferCommit() {
    if (standing.isProven()) {
      parts.core().heldWithLeader(Math.min(held(), leaderDurable));
    }
  }

  void sendNews() {
    if (held() > acknowledged) {
      acknowledge();
    }
  }

  private void acknowledge() {
    acknowledged = held();
    Appended.Builder appended =
        Appended.newBuilder().setIndex(acknowledged).setCommitsItself(standing.isProven());
    appended.setFitToLead(fitToLead.getAsBoolean());
    parts.send(leader, Envelope.newBuilder().setAppended(appended));
  }
}
