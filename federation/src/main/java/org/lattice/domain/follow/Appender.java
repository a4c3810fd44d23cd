package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.Appends.Verified;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Seam;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Verdict;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.tracing.Tracing;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Head;

/** Checks one peer's segments against what this domain holds, and logs those that continue it. */
public class Appender {
  private static final int LOOK_BACKS_PER_SECOND = 32;

  protected final Screening screening;

  private final LeaderTerm term;
  private final Timekeeper time;
  private final PeerChannel link;
  private final Forks forks;

  /** By conversation, the last segment that is on its way into the log. */
  private final Map<String, Segment> unapplied = new HashMap<>();

  /** By conversation that ends at a cut, the host's history, while it is being read up to there. */
  private final Map<String, Seam> seams = new HashMap<>();

  /**
   * Those that a segment continues only as far as a stand-in can tell. The peer's history is read
   * again from before their last version, until its entry there has been found to be ours.
   */
  private final Map<String, Boolean> lastEntryAgrees = new HashMap<>();

  /** Those whose earlier history failed its check, and that must go on without it. */
  private final Set<String> unmendable = new HashSet<>();

  /** Comparing an old segment with our history may decode a block. */
  private final Allowance lookBacks;

  /** What became of a segment that was not turned down. */
  public sealed interface Outcome {
    Outcome LOGGED = new Logged();
    Outcome KNOWN = new Known();
    Outcome CONFLICTS = new Conflicts();

    record Logged() implements Outcome {}

    /** It brings nothing for the log. */
    record Known() implements Outcome {}

    /** It cannot be taken, and the copy is stopped, or will be. It is asked for after a rest. */
    record Conflicts() implements Outcome {}

    record NeedsSigners(List<Signatures.Claim> claims) implements Outcome {}
  }

  protected Appender(LeaderTerm term, FetchParts fetching, PeerChannel link) {
    this.term = term;
    this.time = fetching.time();
    this.link = link;
    this.screening = new Screening(term.loop(), term.ledger(), fetching.signerGate());
    this.forks = new Forks(term, fetching.signerGate(), fetching.background());
    this.lookBacks =
        new Allowance(LOOK_BACKS_PER_SECOND, LOOK_BACKS_PER_SECOND, term.loop().nanos());
  }

  /** The version after which the peer's history is needed, once what it gave has been taken. */
  public long proposed(ConversationCopy copy) {
    Seam seam = copy.endsAtCut() ? seams.get(copy.id()) : null;
    if (seam != null) {
      return seam.reached();
    }
    Segment last = unapplied.get(copy.id());
    if (last != null) {
      return last.end();
    }
    return lastEntryAgrees.getOrDefault(copy.id(), true) ? copy.version() : copy.version() - 1;
  }

  boolean isIdle() {
    return unapplied.isEmpty();
  }

  /** The next connection's host may have another history, which only our own head can show. */
  void disconnected() {
    seams.clear();
    lastEntryAgrees.clear();
    unmendable.clear();
  }

  void appended(ConversationCopy copy) {
    lastEntryAgrees.remove(copy.id());
    Segment last = unapplied.remove(copy.id());
    if (last != null && last.end() > copy.version()) {
      unapplied.put(copy.id(), last);
    }
  }

  /** What is on its way will not apply. Returns whether anything was. */
  boolean forget(ConversationCopy copy) {
    seams.remove(copy.id());
    lastEntryAgrees.remove(copy.id());
    return unapplied.remove(copy.id()) != null;
  }

  /**
   * Takes a segment that starts no later than {@link #proposed}.
   *
   * @param suspect has its signatures checked before it is logged
   * @param hurried starts a round for it
   */
  public Outcome append(
      ConversationCopy copy,
      ReceivedSegment received,
      boolean inStep,
      boolean suspect,
      boolean hurried)
      throws BadHistoryException {
    Segment segment = received.segment();
    if (isStoppedAtRaise(copy, segment)) {
      return Outcome.CONFLICTS;
    }
    Seam seam = copy.endsAtCut() ? seams.get(copy.id()) : null;
    if (seam != null) {
      try {
        return readUpToCut(copy, received, seam);
      } catch (BadHistoryException _) {
        seams.remove(copy.id());
        unmendable.add(copy.id());
      }
    }
    if (stepsBack(copy, segment)) {
      return Outcome.KNOWN;
    }
    Forks.Conflict hidden = hiddenConflict(copy, segment);
    long proposed = proposed(copy);
    boolean agrees = hidden == null && agrees(copy, segment);
    if (agrees && segment.end() <= proposed) {
      return Outcome.KNOWN;
    }
    List<Signatures.Claim> unknown = screening.keys(copy, received, inStep);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    if (!agrees && copy.isBorrowed()) {
      judgeLoan(copy, false);
      return Outcome.CONFLICTS;
    }
    if (!agrees) {
      long at = Math.min(proposed, segment.end());
      var conflict =
          hidden != null
              ? hidden
              : new Forks.Conflict(Screening.head(segment), at, segment.hashAt(at));
      if (!forks.examine(copy, conflict, _ -> link.blame("signed two histories of " + copy.id()))) {
        throw new BadHistoryException(
            "version " + segment.end() + " does not continue the history");
      }
      return Outcome.CONFLICTS;
    }
    if (copy.endsAtCut() && proposed == copy.version() && !unmendable.contains(copy.id())) {
      seams.put(copy.id(), new Seam(Seam.startFor(copy.version())));
      return Outcome.KNOWN;
    }
    // Checking here spares the siblings, when this node would have to check anyway.
    return log(copy, received, copy.pinned() || suspect, hurried);
  }

  /** Whether the segment must wait, since it begins just after the entry that is to be compared. */
  protected final boolean stepsBack(ConversationCopy copy, Segment segment) {
    boolean steps = segment.after() == copy.version() && needsLastEntry(copy, segment);
    if (steps) {
      lastEntryAgrees.put(copy.id(), false);
    }
    return steps;
  }

  /** Whether a segment that need not {@linkplain #stepsBack wait} has another last entry. */
  protected final boolean hidesConflict(ConversationCopy copy, Segment segment) {
    return hiddenConflict(copy, segment) != null;
  }

  private boolean needsLastEntry(ConversationCopy copy, Segment segment) {
    if (segment.end() < copy.version() || unapplied.containsKey(copy.id())) {
      return false;
    }
    Boolean known = lastEntryAgrees.get(copy.id());
    if (known != null || segment.end() == copy.version()) {
      return Boolean.FALSE.equals(known);
    }
    ByteString theirs = segment.hashAt(copy.version());
    return copy.version() > 0 && !theirs.equals(copy.hash()) && Blanks.agree(theirs, copy.hash());
  }

  private Forks.@Nullable Conflict hiddenConflict(ConversationCopy copy, Segment segment) {
    if (!needsLastEntry(copy, segment)) {
      return null;
    }
    Version theirs = segment.at(copy.version());
    var conflict =
        new Forks.Conflict(Screening.head(segment), copy.version(), theirs.hash(), theirs.entry());
    if (conflict.isWith(term.ledger().histories(), copy)) {
      lastEntryAgrees.remove(copy.id());
      return conflict;
    }
    lastEntryAgrees.put(copy.id(), true);
    return null;
  }

  /**
   * Logging that raise again would lift the stop until the next check, and make the copy its host's
   * {@link LatestChange}, whose stop has the link begun anew.
   */
  private boolean isStoppedAtRaise(ConversationCopy copy, Segment segment) {
    return copy.stop() != null
        && DomainLevels.own(term.ledger().format()) < Levels.NEWEST
        && segment.end() == copy.version() + 1
        && segment.endsAtRaise()
        && segment.hashAt(copy.version()).equals(copy.hash());
  }

  /** Whether the segment fits the history up to {@link #proposed}. */
  protected final boolean agrees(ConversationCopy copy, Segment segment) {
    Segment last = unapplied.get(copy.id());
    long proposed = last == null ? copy.version() : last.end();
    return segment.end() > proposed
        ? Blanks.agree(segment.hashAt(proposed), last == null ? copy.hash() : last.endHash())
        : agreesWithHeld(copy, segment);
  }

  /** Logs a segment that continues its conversation, and whose keys have passed. */
  protected final Outcome log(
      ConversationCopy copy, ReceivedSegment received, boolean verify, boolean hurried)
      throws BadHistoryException {
    Segment segment = received.segment();
    checkSiblingsCanRead(segment);
    if (verify && !received.verified()) {
      term.ledger().signers().signatures().verify(segment);
    }
    ByteString command = received.command();
    if (command == null || (verify && !received.verified())) {
      Verified verified = verify || received.verified() ? Verified.ALL : ownAuthors(segment);
      command = encode(received, verified, term.ledger().domain(), time);
    }
    time.reserve();
    if (hurried && term.loop().meters().trace().isOn()) {
      segment.entries().forEach(entry -> term.rounds().traced().add(Tracing.id(entry.delta())));
    }
    term.rounds().addEncoded(command, hurried);
    Appends.proposed(copy, segment);
    unapplied.put(copy.id(), segment);
    return Outcome.LOGGED;
  }

  /** The leader knows its own signatures again, where a sibling would have to check them. */
  private Verified ownAuthors(Segment segment) throws BadHistoryException {
    Signatures signatures = term.ledger().signers().signatures();
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      if (!claim.head()
          && !(claim.domain().equals(term.ledger().domain()) && signatures.holds(claim))) {
        return Verified.NONE;
      }
    }
    return Verified.AUTHORS;
  }

  /** An honest host sends nothing above the level that this domain has declared. */
  private void checkSiblingsCanRead(Segment segment) throws BadHistoryException {
    int own = DomainLevels.own(term.ledger().format());
    if (own < Levels.NEWEST
        && segment.entries().stream()
            .anyMatch(
                one ->
                    Math.max(Levels.toRead(one.ops()), Levels.toRead(one.delta().ops())) > own)) {
      throw new BadHistoryException("version " + segment.end() + " is of a later rule level");
    }
    if (own < Levels.NEWEST && segment.isOnHostsWord()) {
      throw new BadHistoryException(
          "messages of it are erased, and it goes on once this server's upgrade is finished");
    }
  }

  private Outcome readUpToCut(ConversationCopy copy, ReceivedSegment received, Seam seam)
      throws BadHistoryException {
    Segment segment = received.segment();
    if (segment.end() <= seam.reached()) {
      return Outcome.KNOWN;
    }
    long last = Math.min(segment.end(), copy.version());
    if (!Blanks.agree(segment.hashAt(last), term.ledger().histories().hashAt(copy, last))) {
      throw new BadHistoryException("version " + last + " is of another history");
    }
    List<Signatures.Claim> unknown = screening.keys(copy, received, false);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    term.ledger().signers().signatures().verify(segment);
    if (segment.end() <= copy.version()) {
      seam.read(segment);
      return Outcome.KNOWN;
    }
    seams.remove(copy.id());
    term.rounds().add(seam.command(segment, term.ledger().domain(), time));
    unapplied.put(copy.id(), segment);
    return Outcome.LOGGED;
  }

  /** The command that logs a segment. For any thread. */
  static ByteString encode(
      ReceivedSegment received, Verified verified, String ownDomain, Timekeeper time) {
    Segment segment = received.segment();
    long recency =
        time.recency(
            Names.hostOf(segment.conversation()),
            segment.outline().timeMillis() + received.lagMillis());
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
        || Blanks.agree(segment.endHash(), term.ledger().histories().hashAt(copy, segment.end()));
  }
}
