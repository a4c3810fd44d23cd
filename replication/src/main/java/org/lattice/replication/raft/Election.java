package org.lattice.replication.raft;

import org.lattice.platform.Alarm;
import org.lattice.replication.log.Position;
import org.lattice.replication.proto.ReplicationProto.Append;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Vote;
import org.lattice.replication.proto.ReplicationProto.VoteRequest;
import org.lattice.replication.scope.Scope;

/**
 * When a node campaigns, and which votes count. A campaign begins with a pre-vote, so a follower
 * that is only slow, or cut off, cannot depose a leader that the other still hears.
 */
final class Election {
  private static final int MAX_DOUBLINGS = 5;
  private static final int NOBODY = -1;

  private final Parts parts;
  private final Scope scope;
  private final RaftCore core;
  private final Standing standing;
  private final Runnable changed;
  private final Runnable unanswered;
  private final Alarm alarm;
  private final Patience patience;
  private long leaseEndNanos;
  private long ballot;
  private boolean campaigning;
  private boolean answered;
  private boolean waitedForInput;

  /**
   * The end of the wait for a leader is timed apart, so that no freeze of this node can span it.
   */
  private boolean lastChanceOwed;

  private int firstVoter = NOBODY;

  /** Elections since the last leader. Each vote waits for two disks, which may be slow. */
  private int elections;

  Election(Parts parts, Standing standing, Runnable changed, Runnable unanswered) {
    this.parts = parts;
    this.standing = standing;
    this.changed = changed;
    this.unanswered = unanswered;
    scope = parts.scope();
    core = parts.core();
    alarm = new Alarm(scope, this::timeOut);
    patience = new Patience(scope.nanos());
    leaseEndNanos = scope.nanos();
    ballot = standing.nonce();
  }

  /** No leader is known. A log that has just been forked has none, and its users are waiting. */
  void campaignSoon() {
    campaigning = false;
    long wait = scope.random().nextLong(2 * Timing.RETRY);
    alarm.after(scope.isHeir() ? wait / 8 : Timing.RETRY + wait);
  }

  void heardFrom(int leader, Append append) {
    campaigning = false;
    waitedForInput = false;
    elections = 0;
    long now = scope.nanos();
    // The other follower may have heard the leader a little earlier, and so campaign sooner. And if
    // it is less patient, the silences that this node has seen were its own stalls.
    leaseEndNanos = now + Patience.least(append) - Timing.STAGGER;
    alarm.after(patience.heard(now, append) - Timing.STAGGER + stagger(leader));
    lastChanceOwed = true;
  }

  /** The leader resigned, or its connection closed. */
  void lost(int leader) {
    leaseEndNanos = scope.nanos();
    lastChanceOwed = false;
    // The other follower needs a moment to hear the same news.
    alarm.after(Timing.STAGGER / 10 + stagger(leader));
  }

  /** The leader resigned in favour of a node. That one needs no pre-vote, and the other waits. */
  void handedTo(int successor) {
    leaseEndNanos = scope.nanos();
    lastChanceOwed = false;
    if (successor == scope.node() && standing.isProven()) {
      core.stand();
      elections++;
      requestVotes();
    } else {
      alarm.after(Timing.BUSY_SUSPICION);
    }
  }

  void won() {
    campaigning = false;
    elections = 0;
    alarm.cancel();
  }

  /** Leaves the others time to elect someone else. */
  void resigned() {
    alarm.after(Timing.SUSPICION);
  }

  private long stagger(int leader) {
    return (leader + 1) % 3 == scope.node() ? 0 : Timing.STAGGER;
  }

  private void timeOut() {
    if (lastChanceOwed) {
      lastChanceOwed = false;
      alarm.after(Timing.STAGGER);
      return;
    }
    if (alarm.lateNanos() > Timing.STAGGER && !waitedForInput) {
      // This node was paused itself, and the leader's messages may be waiting unread.
      waitedForInput = true;
      alarm.after(Timing.STAGGER);
      return;
    }
    if (!campaigning) {
      scope.meters().counter("campaigns", "Begun because no leader was heard.").add(1);
    } else if (!answered) {
      unanswered.run();
    }
    core.campaign();
    requestVotes();
    changed.run();
  }

  private void requestVotes() {
    campaigning = true;
    answered = false;
    firstVoter = NOBODY;
    Position last = parts.log().position(parts.log().last());
    VoteRequest.Builder request =
        VoteRequest.newBuilder()
            .setBallot(++ballot)
            .setTrial(!core.isCandidate())
            .setLastIndex(last.index())
            .setLastTerm(last.term());
    parts.broadcast(Envelope.newBuilder().setVoteRequest(request));
    awaitOutcome();
  }

  private void awaitOutcome() {
    long wait = Timing.RETRY << Math.min(elections, MAX_DOUBLINGS);
    alarm.after(scope.random().nextLong(wait, 2 * wait));
  }

  void onRequest(int candidate, int term, VoteRequest request) {
    if (scope.nanos() - leaseEndNanos >= 0) {
      core.expireLease();
    }
    int termBefore = core.term();
    boolean granted = core.requestVote(candidate, term, request);
    Vote.Builder vote =
        Vote.newBuilder()
            .setBallot(request.getBallot())
            .setGranted(granted)
            .setProven(standing.isProven());
    parts.send(candidate, Envelope.newBuilder().setVote(vote));
    if (core.term() > termBefore) {
      campaigning = false;
      elections++;
    }
    if (granted && !core.isLeader() && (!campaigning || candidate < scope.node())) {
      // Of two nodes that campaign at once, one gives way.
      campaigning &= core.isCandidate();
      awaitOutcome();
    }
  }

  void onVote(int voter, Vote vote) {
    answered = true;
    if (!campaigning || vote.getBallot() != ballot || !vote.getGranted()) {
      return;
    }
    int third = scope.third(voter);
    boolean unanimous = firstVoter == third || standing.isExcused(third);
    if (!unanimous && !(vote.getProven() && standing.isProven())) {
      firstVoter = voter;
      return;
    }
    core.countVote(voter);
    if (core.isCandidate()) {
      elections++;
      requestVotes();
    }
  }

  /** A peer showed a higher term. Ignoring it in a pre-vote could stall the best node forever. */
  void outdated() {
    campaigning = false;
    awaitOutcome();
  }
}
