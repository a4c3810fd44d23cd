package org.lattice.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.lattice.replication.log.CommitMark;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.Position;
import org.lattice.replication.raft.Member;
import org.lattice.replication.scope.Scope;

/** Keeps the {@link CommitMark} within a second of the commit, without holding up any commit. */
final class CommitMarker {
  private static final long REST_NANOS = SECONDS.toNanos(1);

  private final Scope scope;
  private final DiskLog log;
  private final Member member;
  private final CommitMark mark;
  private long marked;
  private boolean resting;

  CommitMarker(Scope scope, DiskLog log, Member member, CommitMark mark) {
    this.scope = scope;
    this.log = log;
    this.member = member;
    this.mark = mark;
  }

  /** A node that is still catching up after a start would lower the mark. */
  void advance() {
    if (resting
        || member.commitIndex() <= marked
        || scope.peers().isEmpty()
        || (marked == 0 && !member.isServing())) {
      return;
    }
    resting = true;
    Position committed = log.position(member.commitIndex());
    marked = committed.index();
    scope.inBackground(() -> mark.write(committed), () -> scope.schedule(REST_NANOS, this::wake));
  }

  private void wake() {
    resting = false;
    advance();
  }
}
