package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Allowance;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Head;

/** Checks one peer's segments against what this domain holds, and logs those that continue it. */
final class Appender {
  private static final int LOOK_BACKS_PER_SECOND = 32;

  private final Office office;
  private final Link link;
  private final Forks forks;

  /** By conversation, the last segment that is on its way into the log. */
  private final Map<String, Segment> unapplied = new HashMap<>();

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

  Appender(Office office, Link link) {
    this.office = office;
    this.link = link;
    this.forks = new Forks(office);
    this.lookBacks =
        new Allowance(LOOK_BACKS_PER_SECOND, LOOK_BACKS_PER_SECOND, office.loop().nanos());
  }

  /** The version that the conversation has once the log has taken what it was given. */
  long proposed(Book book) {
    Segment last = unapplied.get(book.id());
    return last == null ? book.version() : last.end();
  }

  boolean isIdle() {
    return unapplied.isEmpty();
  }

  void appended(Book book) {
    Segment last = unapplied.get(book.id());
    if (last != null && last.end() <= book.version()) {
      unapplied.remove(book.id());
    }
  }

  /** What is on its way will not apply. Returns whether anything was. */
  boolean forget(Book book) {
    return unapplied.remove(book.id()) != null;
  }

  /**
   * Takes a segment that starts no later than {@link #proposed}.
   *
   * @param suspect has its signatures checked before it is logged
   * @param hurried starts a round for it
   */
  Outcome append(
      Book book, ReceivedSegment received, boolean inStep, boolean suspect, boolean hurried)
      throws BadHistoryException {
    Segment segment = received.segment();
    Segment last = unapplied.get(book.id());
    long proposed = last == null ? book.version() : last.end();
    ByteString proposedHash = last == null ? book.hash() : last.endHash();
    boolean fresh = segment.end() > proposed;
    boolean agrees =
        fresh ? segment.hashAt(proposed).equals(proposedHash) : agreesWithHeld(book, segment);
    if (agrees && !fresh) {
      return Outcome.KNOWN;
    }
    List<Signatures.Claim> unknown = Screening.keys(office, segment, inStep);
    if (!unknown.isEmpty()) {
      return new Outcome.NeedsSigners(unknown);
    }
    if (!agrees) {
      long at = Math.min(proposed, segment.end());
      var conflict = new Forks.Conflict(Screening.head(segment), at, segment.hashAt(at));
      if (!forks.examine(book, conflict, _ -> link.blame("signed two histories of " + book.id()))) {
        throw new BadHistoryException(
            "version " + segment.end() + " does not continue the history");
      }
      return Outcome.CONFLICTS;
    }
    // Checking here spares the siblings, when this node would have to check anyway.
    boolean verified = received.verified() || book.pinned() || book.hosted() || suspect;
    if (verified && !received.verified()) {
      office.ledger().signers().signatures().verify(segment);
    }
    Command command =
        Appends.command(book, segment, verified, office.time().recency(book, segment));
    if (hurried) {
      office.rounds().add(command);
    } else {
      office.rounds().addUnhurried(command, null);
    }
    unapplied.put(book.id(), segment);
    return Outcome.LOGGED;
  }

  /** Whether the head names a version that we hold, with another hash. */
  boolean contradicts(Book book, Head head) {
    return forks.contradicts(book, head);
  }

  private boolean agreesWithHeld(Book book, Segment segment) {
    return segment.end() > book.version()
        || (segment.end() < book.version() && !lookBacks.take(1, office.loop().nanos()))
        || segment.endHash().equals(office.ledger().histories().hashAt(book, segment.end()));
  }
}
