package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Verdict;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.LruMap;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Head;

/** Checks one peer's segments against what this domain holds, and logs those that continue it. */
final class Appender {
  private static final int LOOK_BACKS_PER_SECOND = 32;

  private final LeaderTerm term;
  private final Timekeeper time;
  private final Link link;
  private final Screening screening;
  private final Forks forks;

  /** By conversation, the last segment that is on its way into the log. */
  private final Map<String, Segment> unapplied = new HashMap<>();

  /** By hosted conversation, the peer's history, while it is being held against ours. */
  final Map<String, Branch> branches = new HashMap<>();

  /** By hosted conversation, what its last branch showed of heads whose key had ended. */
  private final Map<String, CoveredHeads> readAhead = new LruMap<>(Fetcher.MOST_FETCHES);

  /** Comparing an old segment with our history may decode a block. */
  private final Allowance lookBacks;

  /** What became of a segment that was not turned down. */
  sealed interface Outcome {
    Outcome LOGGED = new Logged();
    Outcome KNOWN = new Known();
    Outcome CONFLICTS = new Conflicts();

    record Logged() implements Outcome {}

    /** It brings nothing new. */
    record Known() implements Outcome {}

    /** The host signed it, and it contradicts our history. One of the two will be stopped. */
    record Conflicts() implements Outcome {}

    record NeedsSigners(List<Signatures.Claim> claims) implements Outcome {}
  }

  Appender(
      LeaderTerm term,
      SignerGate signerGate,
      Timekeeper time,
      BackgroundWork background,
      Link link) {
    this.term = term;
    this.time = time;
    this.link = link;
    this.screening = new Screening(term.loop(), term.ledger(), signerGate);
    this.forks = new Forks(term, signerGate, background);
    this.lookBacks =
        new Allowance(LOOK_BACKS_PER_SECOND, LOOK_BACKS_PER_SECOND, term.loop().nanos());
  }

  /** The version that the conversation, or its branch, has once it has taken what it was given. */
  long proposed(ConversationCopy copy) {
    Branch branch = copy.hosted() ? branches.get(copy.id()) : null;
    if (branch != null) {
      return branch.reached();
    }
    Segment last = unapplied.get(copy.id());
    return last == null ? copy.version() : last.end();
  }

  boolean isIdle() {
    return unapplied.isEmpty();
  }

  void appended(ConversationCopy copy) {
    Segment last = unapplied.remove(copy.id());
    if (last != null && last.end() > copy.version()) {
      unapplied.put(copy.id(), last);
    }
  }

  /** What is on its way will not apply. Returns whether anything was. */
  boolean forget(ConversationCopy copy) {
    return unapplied.remove(copy.id()) != null;
  }

  /**
   * Takes a segment that starts no later than {@link #proposed}.
   *
   * @param suspect has its signatures checked before it is logged
   * @param hurried starts a round for it
   */
  Outcome append(
      ConversationCopy copy,
      ReceivedSegment received,
      boolean inStep,
      boolean suspect,
      boolean hurried)
      throws BadHistoryException {
    Segment segment = received.segment();
    Branch branch = copy.hosted() ? branches.get(copy.id()) : null;
    if (branch != null) {
      return read(copy, received, branch);
    }
    Segment last = unapplied.get(copy.id());
    long proposed = last == null ? copy.version() : last.end();
    ByteString proposedHash = last == null ? copy.hash() : last.endHash();
    boolean fresh = segment.end() > proposed;
    boolean agrees =
        fresh ? segment.hashAt(proposed).equals(proposedHash) : agreesWithHeld(copy, segment);
    if (agrees && !fresh) {
      return Outcome.KNOWN;
    }
    CoveredHeads ahead = copy.hosted() ? readAhead.get(copy.id()) : null;
    boolean needsCover =
        copy.hosted()
            && screening.hasEndedKey(copy, segment)
            && (ahead == null || !ahead.isBare(segment, term.loop().nanos()));
    List<Signatures.Claim> unknown = screening.keys(copy, received, inStep, needsCover);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    if ((!agrees && copy.hosted()) || (needsCover && (ahead == null || !ahead.covers(segment)))) {
      term.ledger().signers().signatures().verify(segment);
      branches.put(copy.id(), new Branch(term.ledger(), agrees ? copy.version() : 0));
      return Outcome.KNOWN;
    }
    if (!agrees && copy.isBorrowed()) {
      judgeLoan(copy, false);
      return Outcome.CONFLICTS;
    }
    if (!agrees) {
      long at = Math.min(proposed, segment.end());
      var conflict = new Forks.Conflict(Screening.head(segment), at, segment.hashAt(at));
      if (!forks.examine(copy, conflict, _ -> link.blame("signed two histories of " + copy.id()))) {
        throw new BadHistoryException(
            "version " + segment.end() + " does not continue the history");
      }
      return Outcome.CONFLICTS;
    }
    // Checking here spares the siblings, when this node would have to check anyway.
    boolean verified = received.verified() || copy.pinned() || copy.hosted() || suspect;
    if (verified && !received.verified()) {
      term.ledger().signers().signatures().verify(segment);
    }
    ByteString command = received.command();
    if (command == null || verified != received.verified()) {
      command = encode(segment, verified, term.ledger().domain(), time);
    }
    time.reserve();
    term.rounds().addEncoded(command, hurried);
    Appends.proposed(copy, segment);
    unapplied.put(copy.id(), segment);
    return Outcome.LOGGED;
  }

  private Outcome read(ConversationCopy copy, ReceivedSegment received, Branch branch)
      throws BadHistoryException {
    if (received.segment().end() > branch.reached()) {
      boolean ended = screening.hasEndedKey(copy, received.segment());
      List<Signatures.Claim> unknown = screening.keys(copy, received, false, ended);
      if (!unknown.isEmpty()) {
        return new Outcome.NeedsSigners(unknown);
      }
      term.ledger().signers().signatures().verify(received.segment());
      branch.read(copy, received.segment(), !ended, term.loop().nanos());
      if (ended) {
        readAhead.put(copy.id(), branch.heads());
      }
    }
    return Outcome.KNOWN;
  }

  /** The command that logs a segment. For any thread. */
  static ByteString encode(Segment segment, boolean verified, String ownDomain, Timekeeper time) {
    long recency =
        time.recency(Names.hostOf(segment.conversation()), segment.outline().timeMillis());
    return Appends.command(ownDomain, segment, verified, recency).toByteString();
  }

  /** Logs whether the host has the versions that were borrowed. If not, they are dropped. */
  void judgeLoan(ConversationCopy copy, boolean upheld) {
    Verdict.Builder verdict = Verdict.newBuilder().setUpheldVersion(upheld ? copy.version() : 0);
    term.rounds().add(Command.newBuilder().setConversation(copy.id()).setVerdict(verdict).build());
  }

  /** Whether the head names a version that we hold, with another hash. */
  boolean contradicts(ConversationCopy copy, Head head) {
    return forks.contradicts(copy, head);
  }

  private boolean agreesWithHeld(ConversationCopy copy, Segment segment) {
    return segment.end() > copy.version()
        || (segment.end() < copy.version() && !lookBacks.take(1, term.loop().nanos()))
        || segment.endHash().equals(term.ledger().histories().hashAt(copy, segment.end()));
  }
}
