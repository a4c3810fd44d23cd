package org.lattice.replication.raft;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Voucher;
import org.lattice.replication.proto.ReplicationProto.Append;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Refused;
import org.lattice.replication.proto.ReplicationProto.Resigned;
import org.lattice.replication.scope.Scope;

/**
 * A node's part in consensus, from one start until the next. It routes each message to the piece
 * that handles it, and keeps a {@link Leading} or a {@link Following} in step with the core.
 */
public final class Member {
  /** A new leader takes no proposal until it has applied what it has. */
  private static final long MOST_BACKLOG_BYTES_TO_LEAD = 1 << 20;

  /** What a member needs of its node. */
  public interface Owner {
    long applied();

    /** The state machine's name for its history, or 0. */
    long historyId();

    Beginning beginning();

    /** Anything may have changed: apply what is committed, and call {@link #releaseBarriers}. */
    void advance();

    /** Neither sibling answers. */
    void seemsCutOff();

    boolean isCostlyToReplace();

    /** The leader's log no longer reaches this node, or belongs to a later era. */
    void needRebuild(int leader, long minIndex, int minEra);
  }

  private final Parts parts;
  private final Scope scope;
  private final RaftCore core;
  private final Owner owner;
  private final Standing standing;
  private final Election election;
  private final Barriers barriers;

  /** With a leader that has a majority. */
  private final Contact contact;

  private final Lag lag = new Lag();
  private @Nullable Leading leadership;
  private @Nullable Following following;
  private boolean joined;
  private long everywhereIndex;
  private boolean leaderExpectsEveryone = true;

  /** What was committed when contact began. */
  private long catchUpIndex;

  public Member(Scope scope, NodeState state, DiskLog log, Owner owner) {
    this.scope = scope;
    this.owner = owner;
    core = new RaftCore(scope.node(), scope.peers().size() + 1, state, log);
    parts = new Parts(scope, state, log, core, new Voucher(scope, state, log));
    standing = new Standing(parts, owner::beginning);
    election = new Election(parts, standing, this::advance, owner::seemsCutOff);
    barriers =
        new Barriers(
            parts,
            standing.nonce(),
            () -> leadership == null ? Barriers.NOT_LEADER : leadership.readIndex());
    contact = new Contact(scope, this::advance);
    log.onDurable(this::advance);
  }

  public void start() {
    standing.keepProbing();
    advance();
  }

  public int term() {
    return core.term();
  }

  public int leader() {
    return core.leader();
  }

  public long commitIndex() {
    return core.commitIndex();
  }

  /** Every node has the entries up to this one on disk. */
  public long everywhereIndex() {
    return everywhereIndex;
  }

  /** By the last leader's word, a follower that lags is busy catching up, rather than away. */
  public boolean expectsEveryone() {
    return leadership != null ? leadership.expectsEveryone() : leaderExpectsEveryone;
  }

  public boolean isLeading() {
    return leadership != null && owner.applied() >= leadership.openingIndex();
  }

  public boolean isProven() {
    return standing.isProven();
  }

  /** Whether this node is proven, and holds all that was committed when its process started. */
  public boolean hasProof() {
    return standing.hasProof();
  }

  public Voucher voucher() {
    return parts.voucher();
  }

  public boolean isServing() {
    return standing.hasProof()
        && hasContact()
        && !isBehind()
        && owner.applied() >= Math.max(catchUpIndex, standing.proofIndex());
  }

  private boolean isBehind() {
    return lag.isLasting() || parts.diskHangs();
  }

  private boolean hasContact() {
    return scope.peers().isEmpty() || contact.holds();
  }

  public String describe() {
    String wait = standing.describeWait();
    if (wait != null) {
      return wait;
    } else if (!hasContact()) {
      return standing.isProven() ? "no leader" : "no leader; an election needs all three nodes";
    } else if (isBehind()) {
      return "behind, because its disk or its link to the leader does not keep up";
    } else if (!isServing()) {
      return "catching up";
    } else if (core.leader() == RaftCore.NO_LEADER) {
      return "electing";
    }
    return leadership == null ? "following" : "leading";
  }

  /** For a leader, how many entries each follower lacks. */
  public Map<Integer, Long> lags() {
    Map<Integer, Long> lags = new TreeMap<>();
    if (leadership != null) {
      for (int peer : scope.peers()) {
        long match = Math.max(leadership.feed(peer).match(), parts.log().first());
        lags.put(peer, parts.log().last() - match);
      }
    }
    return lags;
  }

  public boolean propose(ByteString payload) {
    return leadership != null && isLeading() && leadership.propose(payload, owner.applied());
  }

  public long writeNanos() {
    return parts.log().writeNanos();
  }

  public void barrier(Runnable task) {
    if (barriers.add(task)) {
      scope.execute(this::advance);
    }
  }

  public void releaseBarriers() {
    barriers.release(owner.applied());
  }

  public void resign() {
    if (leadership != null) {
      scope.meters().counter("resignations", "Of leaders that named no successor.").add(1);
      leadership.hurry();
      giveUpLeading(Resigned.getDefaultInstance());
    }
  }

  /** Returns whether this node has resigned in favour of that one. */
  public boolean handOver(int successor) {
    if (leadership == null || !isProven()) {
      return false;
    }
    leadership.hurry();
    boolean fit = leadership.feed(successor).couldTakeOver();
    if (fit) {
      scope.meters().counter("hand_overs", "Of a shard, to a chosen successor.").add(1);
      giveUpLeading(Resigned.newBuilder().setSuccessor(successor).build());
    }
    return fit;
  }

  private void giveUpLeading(Resigned word) {
    core.follow(core.term());
    parts.broadcast(Envelope.newBuilder().setResigned(word));
    endLeadership();
    scope.execute(this::advance);
  }

  private boolean isFitToLead() {
    return isServing()
        && parts.log().bytesBetween(owner.applied(), commitIndex()) < MOST_BACKLOG_BYTES_TO_LEAD;
  }

  /** After long enough, the node leaves its work to the others until it has caught up. */
  public void cannotApply(long forNanos) {
    if (forNanos >= Timing.LAG) {
      catchUpIndex = commitIndex();
      if (!scope.peers().isEmpty()) {
        resign();
      }
    }
  }

  /** Whether its siblings have gone on without it, in a history that it cannot join. */
  public boolean isOverruled() {
    return standing.isOverruled();
  }

  public boolean found() {
    boolean isNew = standing.found();
    advance();
    return isNew;
  }

  /** Another machine has that peer's seat now. */
  public void reseated(int peer) {
    standing.forget(peer);
  }

  public void excuse(int lost) {
    standing.excuse(lost);
  }

  /** Whether a peer may take this node's store in place of one of another origin. */
  public boolean isUndisputedFor(int peer) {
    return standing.isUndisputedFor(peer);
  }

  public void disconnected(int peer) {
    if (leadership != null) {
      leadership.feed(peer).disconnected();
    } else if (following != null && following.leader() == peer) {
      election.lost(peer);
    }
  }

  public void receive(int peer, Envelope message) {
    int term = message.getTerm();
    switch (message.getBodyCase()) {
      case PROBE -> {
        if (learnHistoryId()) {
          standing.onProbe(peer, term, message.getProbe(), isServing());
        }
      }
      case REPORT -> {
        if (learnHistoryId()) {
          standing.onReport(peer, term, message.getReport());
        }
      }
      default -> {
        if (!standing.isSilent()) {
          receiveAsVoter(peer, term, message);
        }
      }
    }
    advance();
  }

  /** Returns false while a starting node may yet find it in its log. Probes are repeated. */
  private boolean learnHistoryId() {
    long id = owner.historyId();
    standing.setHistoryId(id);
    return id != 0 || !standing.isStarting() || owner.applied() >= core.commitIndex();
  }

  private void receiveAsVoter(int peer, int term, Envelope message) {
    if (term > core.term() && (message.hasVote() || message.hasRefused())) {
      core.follow(term);
      followCore();
      election.outdated();
      return;
    }
    boolean current = term == core.term();
    EntryFeed feed = leadership != null && current ? leadership.feed(peer) : null;
    switch (message.getBodyCase()) {
      case APPEND -> onAppend(peer, term, message.getAppend());
      case APPENDED -> {
        if (feed != null) {
          feed.onAppended(message.getAppended());
          renewContact(core.commitIndex());
        }
      }
      case REFUSED -> {
        if (feed != null) {
          feed.onRefused(message.getRefused());
        }
      }
      case REBUILDING -> {
        if (leadership != null) {
          leadership.feed(peer).onRebuilding();
        }
      }
      case RESIGNED -> {
        if (current && leadership == null && message.getResigned().hasSuccessor()) {
          election.handedTo(message.getResigned().getSuccessor());
        } else if (current && leadership == null) {
          election.lost(peer);
        }
      }
      case VOTE_REQUEST -> election.onRequest(peer, term, message.getVoteRequest());
      case VOTE -> election.onVote(peer, message.getVote());
      case BARRIER_REQUEST -> barriers.onRequest(peer, message.getBarrierRequest());
      case BARRIER_REPLY -> barriers.onReply(term, message.getBarrierReply());
      default -> {}
    }
  }

  private void onAppend(int leader, int term, Append append) {
    if (term < core.term()) {
      parts.send(leader, Envelope.newBuilder().setRefused(Refused.newBuilder().setAttempt(-1)));
      return;
    }
    int era = NodeState.eraOf(term);
    if (!standing.followsIn(era)) {
      owner.needRebuild(leader, append.getFirstIndex(), era);
      return;
    }
    if (Following.contradictsCommits(parts, append)) {
      standing.partFrom(leader);
      return;
    }
    if (following == null || following.term() != term) {
      following = new Following(parts, standing, leader, term, this::isFitToLead);
      if (!standing.hasProof()) {
        standing.probe(leader);
      }
    }
    if (!following.onAppend(append) && append.getPreviousIndex() <= append.getFirstIndex()) {
      owner.needRebuild(leader, append.getFirstIndex(), era);
      return;
    }
    followCore();
    election.heardFrom(leader, append);
    everywhereIndex = append.getEverywhereIndex();
    leaderExpectsEveryone = append.getExpectsEveryone();
    if (append.getBacked()) {
      renewContact(append.getCommitIndex());
      if (isBehind()) {
        catchUpIndex = append.getCommitIndex();
      }
      lag.observe(following.received() < append.getCommitIndex(), scope.nanos());
    }
  }

  private void renewContact(long commitIndex) {
    if (!hasContact()) {
      catchUpIndex = commitIndex;
    }
    contact.renew();
  }

  /** Draws the consequences of an event. */
  private void advance() {
    followCore();
    if (leadership != null) {
      core.flushed(parts.log().durable());
      standing.holds(core.term(), parts.log().durable());
      everywhereIndex = leadership.everywhereIndex();
    } else if (following != null) {
      standing.holds(core.term(), following.held());
      following.inferCommit();
      following.sendNews();
    }
    barriers.ask();
    // The siblings can work on the news while this node applies.
    if (leadership != null) {
      leadership.sendNews();
    }
    scope.flush();
    parts.voucher().renew();
    owner.advance();
    if (isServing()) {
      standing.servesIn(NodeState.eraOf(parts.log().position(commitIndex()).term()));
    }
  }

  private void followCore() {
    if (!joined && !standing.isSilent()) {
      joined = true;
      election.campaignSoon();
    }
    if (following != null && following.term() != core.term()) {
      following = null;
    }
    if (leadership != null && !core.isLeader()) {
      endLeadership();
    }
    if (leadership == null && core.isLeader()) {
      leadership = new Leading(parts, owner, this::resign);
      election.won();
      lag.observe(false, scope.nanos());
      standing.leadsIn(NodeState.eraOf(core.term()));
      standing.aimAt(parts.log().position(parts.log().last()), parts.state().origin());
    }
  }

  private void endLeadership() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
      election.resigned();
    }
  }
}
