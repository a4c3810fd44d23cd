package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.schedule.Allowance;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.History;

/**
 * Brings one host's conversations up to date from one peer: the host itself, or a follower when
 * this domain recovers its own history. Segments arrive in any order and enter the log in sequence.
 * Each conversation moves alone, so a lost or bad segment holds up no other.
 */
public final class Fetcher {

  private static final int SMALL_SEGMENT_BYTES = 4 << 10;
  private static final int LOOK_BACKS_PER_SECOND = 32;

  private final Office office;
  private final Link link;
  private final String host;
  private final Holding holding;
  private final Consumer<Head> reached;
  private final Pulls pulls;
  private final Lacks lacks;
  private final SignerWait signerWait;
  private final Forks forks;

  /** Comparing an old segment with our history may decode a block. */
  private final Allowance lookBacks;

  /** {@code reached} hears the peer's head for each conversation that was inquired about. */
  public Fetcher(Office office, Link link, String host, Holding holding, Consumer<Head> reached) {
    this.office = office;
    this.link = link;
    this.host = host;
    this.holding = holding;
    this.reached = reached;
    this.pulls = new Pulls(office.loop(), link, holding, this::answered);
    this.lacks = new Lacks(office.loop(), link, holding, pulls);
    this.signerWait = new SignerWait(office.loop(), link, holding, this::drain);
    this.forks = new Forks(office);
    this.lookBacks =
        new Allowance(LOOK_BACKS_PER_SECOND, LOOK_BACKS_PER_SECOND, office.loop().nanos());
  }

  /** Takes a pushed segment. Returns false if it cannot even tell which conversation it is for. */
  boolean pushed(ByteString bytes) {
    return receive(bytes, true) == null;
  }

  public void history(History history) {
    if (pulls.expects(history)) {
      String problem = null;
      for (ByteString bytes : history.getSegmentsList()) {
        String found = receive(bytes, false);
        problem = found != null ? found : problem;
      }
      pulls.received(history, problem);
    }
  }

  /** The peer has this version. Returns false if the conversation is not its to name. */
  boolean announced(Head head, boolean live) {
    if (!belongs(head.getConversation())) {
      return false;
    }
    Book book = office.book(head.getConversation());
    if (head.getVersion() > book.version() && !book.forked()) {
      Lack lack = lacks.of(book);
      lack.target = Math.max(lack.target, head.getVersion());
      lack.urgent |= live || book.pinned() || !book.outbox().isEmpty();
      lacks.pull(lack);
    }
    return true;
  }

  /** Asks the peer where a conversation stands, ahead of any backfill. */
  public void inquire(Book book) {
    if (!book.forked() && lacks.hasRoomFor(book)) {
      Lack lack = lacks.of(book);
      lack.urgent = true;
      lack.inquiry = true;
      lacks.pull(lack);
    }
  }

  /** Asks, in no hurry, whether the host still has our history. {@code asking} gets the lack. */
  void recheck(Book book, Consumer<Lack> asking) {
    if (!book.forked() && book.version() > 0) {
      Lack lack = lacks.of(book);
      lack.inquiry = true;
      lack.recorded |= book.stop() != null;
      lacks.pull(lack);
      asking.accept(lack);
    }
  }

  public void appended(Book book) {
    Lack lack = lacks.find(book);
    if (lack != null) {
      lack.held = book.version();
      lack.recorded = false;
      if (lack.held > lack.proposed) {
        lack.restart(book);
        drain(lack);
      }
      lacks.closeIfSatisfied(lack);
    }
  }

  /** A segment that we logged did not apply. */
  public void misfit(Book book) {
    Lack lack = lacks.find(book);
    if (lack != null) {
      if (book.hosted() && lack.proposed > book.version()) {
        link.blame(book.id() + ": the history after version " + book.version() + " does not apply");
      }
      lack.restart(book);
      lacks.retryLater(lack);
    }
  }

  public void stopChanged(Book book) {
    var stop = book.stop();
    if (book.forked()) {
      lacks.close(lacks.find(book));
    } else if (stop != null) {
      Lack lack = lacks.of(book);
      lack.problem = stop.getReason();
      lack.recorded = true;
      lack.inquiry = true;
      if (stop.hasCut()) {
        lack.restart(book);
        lack.failures = Math.max(lack.failures, holding.cuts(book.id()));
      }
      lacks.retryLater(lack);
    } else if (lacks.find(book) == null) {
      inquire(book); // Pushes were ignored while it was stopped.
    }
  }

  public void signersArrived() {
    signerWait.retryAll();
  }

  public void back() {
    signerWait.retryAll();
    pulls.back();
  }

  /** Forgets everything, including answers that are on their way. */
  void reset() {
    List.copyOf(lacks.all()).forEach(lacks::close);
    pulls.reset();
  }

  public int missing() {
    return lacks.all().size();
  }

  /** Whether it takes no more news until it has fetched some. */
  boolean isFull() {
    return lacks.isFull();
  }

  /** The versions being fetched for someone who waits. */
  public void addTargets(List<Head> targets, int limit) {
    pulls
        .urgentLacks()
        .filter(lack -> lack.target > lack.held)
        .limit(limit - targets.size())
        .forEach(
            lack ->
                targets.add(
                    Head.newBuilder()
                        .setConversation(lack.conversation)
                        .setVersion(lack.target)
                        .build()));
  }

  Collection<Lack> lacks() {
    return lacks.all();
  }

  /** Returns what was wrong, if the segment could not be given to any conversation. */
  private @Nullable String receive(ByteString bytes, boolean live) {
    Segment segment;
    try {
      segment = Segment.parse(bytes);
    } catch (BadHistoryException e) {
      link.blame(e.getMessage());
      return e.getMessage();
    }
    if (!belongs(segment.conversation())) {
      return "history of another host";
    }
    Book book = office.book(segment.conversation());
    if (book.forked() || (!live && !lacks.hasRoomFor(book))) {
      return null;
    }
    Lack lack = lacks.of(book);
    lack.target = Math.max(lack.target, segment.end());
    Lack.Arrival rival = lack.arrived.get(segment.after());
    if ((rival == null || rival.segment().end() <= segment.end())
        && holding.hasRoom(link.peer(), segment.after() <= lack.proposed)) {
      lacks.release(rival);
      lack.arrived.put(segment.after(), holding.hold(link.peer(), segment, live));
    }
    drain(lack);
    if (live && lack.stalled()) {
      lack.urgent = true;
      lacks.watchGap(lack);
    }
    return null;
  }

  /** Logs the segments that continue what is already proposed. */
  private void drain(Lack lack) {
    while (!lack.closed && !lack.arrived.isEmpty() && lack.arrived.firstKey() <= lack.proposed) {
      Lack.Arrival arrival = lack.arrived.firstEntry().getValue();
      Segment segment = arrival.segment();
      if (office.rounds().busy()
          && !(arrival.live() && segment.entryBytes() < SMALL_SEGMENT_BYTES)) {
        holding.awaitRound(lack, () -> drain(lack));
        return;
      }
      try {
        if (!propose(lack, arrival)) {
          return;
        }
      } catch (BadHistoryException e) {
        fail(lack, e.getMessage());
      }
      lack.signersAskedNanos = null;
      lacks.release(lack.arrived.pollFirstEntry().getValue());
    }
    if (lack.stalled() && lack.urgent) {
      lacks.watchGap(lack);
    } else if (lack.stalled()) {
      lacks.pull(lack);
    }
    lacks.closeIfSatisfied(lack);
  }

  /** Returns false if the segment must wait for signer info. */
  private boolean propose(Lack lack, Lack.Arrival arrival) throws BadHistoryException {
    Segment segment = arrival.segment();
    Book book = office.book(lack.conversation);
    boolean fresh = segment.end() > lack.proposed;
    boolean agrees =
        fresh
            ? segment.hashAt(lack.proposed).equals(lack.proposedHash)
            : segment.end() > book.version()
                || (segment.end() < book.version() && !lookBacks.take(1, office.loop().nanos()))
                || segment
                    .endHash()
                    .equals(office.ledger().histories().hashAt(book, segment.end()));
    if (agrees && !fresh) {
      return true;
    }
    List<Signatures.Claim> unknown = Screening.keys(office, segment, arrival.live());
    if (!unknown.isEmpty()) {
      signerWait.add(lack, unknown);
      return false;
    }
    if (!agrees) {
      long at = Math.min(lack.proposed, segment.end());
      var conflict = new Forks.Conflict(Screening.head(segment), at, segment.hashAt(at));
      if (!forks.examine(book, conflict, _ -> link.blame("signed two histories of " + book.id()))) {
        throw new BadHistoryException(
            "version " + segment.end() + " does not continue the history");
      }
      lack.failures++;
      lacks.retryLater(lack);
      return true;
    }
    // Checking here spares the siblings, when this node would have to check anyway.
    boolean verify = book.pinned() || book.hosted() || lack.problem != null;
    if (verify) {
      office.ledger().signers().signatures().verify(segment);
    }
    office
        .rounds()
        .add(Appends.command(book, segment, verify, office.time().recency(book, segment)));
    lack.proposed = segment.end();
    lack.proposedHash = segment.endHash();
    lack.failures = 0;
    return true;
  }

  private void fail(Lack lack, String problem) {
    link.blame(lack.conversation + ": " + problem);
    lack.failures++;
    lack.problem = problem;
    Book book = office.book(lack.conversation);
    if (!book.hosted() && book.stop() == null) {
      office
          .rounds()
          .add(
              Command.newBuilder()
                  .setConversation(book.id())
                  .setStop(Stop.newBuilder().setReason(problem))
                  .build());
    }
    lacks.retryLater(lack);
  }

  private void answered(Pulls.Outcome outcome) {
    Lack lack = outcome.lack();
    if (lack.closed) {
      return;
    }
    Head head = outcome.head();
    if (head != null) {
      if (lack.target == outcome.targetAsked() && head.getVersion() < lack.target) {
        lacks.dropBeyond(lack, head.getVersion());
      }
      lack.target = Math.max(lack.target, head.getVersion());
      if (outcome.inquiry()) {
        lack.inquiry = !agrees(outcome, head);
        if (lack.urgent) {
          reached.accept(head);
        }
      }
    }
    if (head != null && lack.stalled() && lack.proposed == outcome.proposedAsked()) {
      String problem = outcome.problem();
      if (problem != null) {
        fail(lack, problem);
      } else if (lack.failures++ > 0) {
        lacks.retryLater(lack);
      }
    }
    if (head != null && lack.recorded && !lack.inquiry && lack.held >= lack.target) {
      // The host no longer claims what was wrong.
      office
          .rounds()
          .add(Command.newBuilder().setConversation(lack.conversation).setResume(false).build());
    }
    if (lack.inquiry || lack.stalled()) {
      lacks.pull(lack);
    }
    lacks.closeIfSatisfied(lack);
  }

  /** Whether the host still has what we held when we asked. If not, it is asked again later. */
  private boolean agrees(Pulls.Outcome outcome, Head head) {
    Lack lack = outcome.lack();
    Book book = office.book(lack.conversation);
    long version = head.getVersion();
    lack.disputed = forks.contradicts(book, head) ? version : 0;
    if (lack.disputed > 0) {
      fail(lack, host + " has another history up to version " + version);
    } else if (version >= Math.min(outcome.proposedAsked(), book.version())) {
      return true;
    } else if (outcome.recovering()) {
      lack.failures++;
      lacks.retryLater(lack);
    } else {
      fail(lack, host + " has lost the versions after " + version);
    }
    return false;
  }

  private boolean belongs(String conversation) {
    if (Names.isConversation(conversation) && Names.hostOf(conversation).equals(host)) {
      return true;
    }
    link.blame("sent history of a conversation that it does not host");
    return false;
  }
}
