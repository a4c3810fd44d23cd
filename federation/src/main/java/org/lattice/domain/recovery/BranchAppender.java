package org.lattice.domain.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.follow.Appender;
import org.lattice.domain.follow.CoveredHeads;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.Fetcher;
import org.lattice.domain.follow.ReceivedSegment;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.LruMap;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * Logs what one follower gives back of our own history. What contradicts ours, or ends in a head
 * whose key had ended, is first read into a {@link Branch}.
 */
final class BranchAppender extends Appender {
  /** By conversation, the follower's history, while it is being held against ours. */
  final Map<String, Branch> branches = new HashMap<>();

  /**
   * Conversations of which it has the end without our signature, as when a raise left it behind.
   */
  final Set<String> unsigned = new HashSet<>();

  /** By conversation, what its last branch showed of heads whose key had ended. */
  private final Map<String, CoveredHeads> readAhead = new LruMap<>(Fetcher.MOST_FETCHES);

  private final LeaderTerm leader;

  BranchAppender(LeaderTerm term, FetchParts fetching, PeerChannel link) {
    super(term, fetching, link);
    this.leader = term;
  }

  @Override
  public long proposed(ConversationCopy copy) {
    Branch branch = branches.get(copy.id());
    return branch != null ? branch.reached() : super.proposed(copy);
  }

  @Override
  public Outcome append(
      ConversationCopy copy,
      ReceivedSegment received,
      boolean inStep,
      boolean suspect,
      boolean hurried)
      throws BadHistoryException {
    Segment segment = received.segment();
    if (segment.head() == null) {
      unsigned.add(copy.id());
      return Outcome.CONFLICTS;
    }
    Branch branch = branches.get(copy.id());
    if (branch != null) {
      return segment.end() > branch.reached() ? read(copy, received, branch) : Outcome.KNOWN;
    }
    if (stepsBack(copy, segment)) {
      return Outcome.KNOWN;
    }
    boolean agrees = !hidesConflict(copy, segment) && agrees(copy, segment);
    if (agrees && segment.end() <= proposed(copy)) {
      return Outcome.KNOWN;
    }
    CoveredHeads ahead = readAhead.get(copy.id());
    boolean needsCover =
        screening.hasEndedKey(copy, segment)
            && (ahead == null || !ahead.isBare(segment, leader.loop().nanos()));
    List<Signatures.Claim> unknown = screening.keys(copy, received, inStep, needsCover);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    if (agrees && (!needsCover || (ahead != null && ahead.covers(segment)))) {
      return log(copy, received, true, hurried);
    }
    leader.ledger().signers().signatures().verify(segment);
    branches.put(copy.id(), new Branch(leader.ledger(), agrees ? copy.version() : 0));
    return Outcome.KNOWN;
  }

  private Outcome read(ConversationCopy copy, ReceivedSegment received, Branch branch)
      throws BadHistoryException {
    boolean ended = screening.hasEndedKey(copy, received.segment());
    List<Signatures.Claim> unknown = screening.keys(copy, received, false, ended);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    leader.ledger().signers().signatures().verify(received.segment());
    branch.read(copy, received.segment(), !ended, leader.loop().nanos());
    if (ended) {
      readAhead.put(copy.id(), branch.heads());
    }
    return Outcome.KNOWN;
  }
}
