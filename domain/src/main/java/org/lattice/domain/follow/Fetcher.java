package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.follow.Appender.Outcome;
import org.lattice.domain.follow.Fetch.Arrival;
import org.lattice.domain.follow.Fetch.Question;
import org.lattice.domain.follow.Fetch.State;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.platform.LruMap;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * Brings one host's conversations up to date from one peer: the host itself, or a follower when
 * this domain recovers its own history. A segment that continues its conversation goes straight to
 * the log. Anything else starts a {@link Fetch}, so a late or bad segment holds up no other
 * conversation.
 */
final class Fetcher {
  static final int MOST_FETCHES = 65_536;
  private static final int MOST_REMEMBERED = 4096;

  /** For this long after an outage, what arrives may have been written during it. */
  private static final long SETTLING_NANOS = 10 * SECOND;

  private final Office office;
  private final Link link;
  private final String host;
  private final WaitingHistory waiting;
  private final Owner owner;
  private final Appender appender;
  private final Wants wants;
  private final SignerWait signerWait;

  /** Oldest first. */
  private final Map<String, Fetch> fetches = new LinkedHashMap<>();

  /** How often the log has dropped a conversation's history, which is asked for ever less often. */
  private final Map<String, Integer> drops = new LruMap<>(MOST_REMEMBERED);

  /** Whoever the history is fetched for. */
  interface Owner {
    /** Whether someone in this domain waits for the conversation. */
    boolean isWatched(Book book);

    /** The index of the host's log that a new fetch must hold the stored position at. */
    long sinceIndex();

    /** The peer's answer to an inquiry. */
    void reached(Head head);

    /** A fetch that the log had noted is complete. */
    void completed(String conversation);

    /** There was no room to remember that something is missing. */
    void overflowed();
  }

  Fetcher(Office office, Link link, String host, WaitingHistory waiting, Owner owner) {
    this.office = office;
    this.link = link;
    this.host = host;
    this.waiting = waiting;
    this.owner = owner;
    this.appender = new Appender(office, link);
    this.wants = new Wants(office.loop(), Wants.Peer.over(link), this::reached);
    this.signerWait = new SignerWait(office, link, this::drain, this::dropNext);
  }

  Collection<Fetch> fetches() {
    return fetches.values();
  }

  /** Whether everything that is known of is in the log. */
  boolean isIdle() {
    return fetches.isEmpty() && appender.isIdle();
  }

  @Nullable Fetch find(String conversation) {
    return fetches.get(conversation);
  }

  boolean isFetching(String conversation) {
    return fetches.containsKey(conversation);
  }

  void connected() {
    fetches.values().forEach(wants::queue);
  }

  /** Only the connection that brought a segment can vouch for the host that sent it. */
  void disconnected() {
    signerWait.clear();
    fetches.values().forEach(fetch -> dropBeyond(fetch, -1));
  }

  /** Forgets everything. */
  void close() {
    List.copyOf(fetches.values()).forEach(this::end);
  }

  /** Nobody waits for a {@code bulk} one. */
  void segment(ReceivedSegment received, boolean bulk) {
    Segment segment = received.segment();
    Book book = belongs(segment.conversation()) ? office.book(segment.conversation()) : null;
    if (book == null || book.forked()) {
      return;
    }
    Fetch fetch = fetches.get(book.id());
    boolean inStep = fetch == null && link.connectedNanos() > SETTLING_NANOS;
    long proposed = appender.proposed(book);
    if (fetch == null
        && segment.after() <= proposed
        && appendAtOnce(book, received, inStep, bulk)) {
      return;
    }
    fetch = fetchOf(book);
    if (fetch == null) {
      return;
    }
    fetch.target = Math.max(fetch.target, segment.end());
    Arrival rival = fetch.arrived.get(segment.after());
    if ((rival == null || rival.segment().end() <= segment.end())
        && waiting.hasRoom(link.peer(), segment.after() <= proposed)) {
      waiting.release(link.peer(), rival);
      fetch.arrived.put(segment.after(), waiting.hold(link.peer(), received, inStep));
    }
    drain(fetch);
    if (fetch.state != State.DONE && reached(fetch) < segment.end()) {
      watchHole(fetch, segment.end());
    }
  }

  /** The peer has this version. Unless it is {@code coming}, it must be wanted. */
  boolean named(Head head, boolean coming) {
    if (!belongs(head.getConversation())) {
      return false;
    }
    Book book = office.book(head.getConversation());
    Fetch fetch = head.getVersion() > appender.proposed(book) ? fetchOf(book) : null;
    if (fetch != null) {
      fetch.target = Math.max(fetch.target, head.getVersion());
      if (!coming) {
        fetch.listed = true;
        wants.ask(fetch);
      }
    }
    return true;
  }

  /** Has the peer's head compared with ours, and what is missing sent. Null if that cannot be. */
  @Nullable Fetch check(Book book, boolean urgent) {
    Fetch fetch = fetchOf(book);
    if (fetch != null) {
      fetch.check = true;
      fetch.urgent |= urgent;
      wants.ask(fetch);
    }
    return fetch;
  }

  /** As {@link #check}, and tells the owner the head, from a want that is sent after this call. */
  void inquire(Book book) {
    Fetch fetch = fetchOf(book);
    if (fetch != null) {
      fetch.inquiry = true;
      var _ = check(book, true);
    }
  }

  /** Call it once the packets before the answer have been handled. */
  void answered(Answer answer) {
    Head head = answer.getHead();
    Fetch fetch = fetches.get(head.getConversation());
    Question question = fetch == null ? null : wants.answered(fetch, answer.getWant());
    if (fetch == null || question == null) {
      return;
    }
    Book book = office.book(fetch.conversation);
    if (fetch.target == question.target() && head.getVersion() < fetch.target) {
      // Only a leader in office answers, so the peer's earlier claim was false or has been lost.
      fetch.target = Math.max(appender.proposed(book), head.getVersion());
      dropBeyond(fetch, fetch.target);
    }
    fetch.target = Math.max(fetch.target, head.getVersion());
    if (question.check()) {
      fetch.check = !agrees(fetch, book, question, answer);
      if (question.inquiry()) {
        fetch.inquiry = false;
        owner.reached(head);
      }
    }
    long reached = reached(fetch);
    if (reached < head.getVersion() && reached == question.after() && fetch.failures++ > 0) {
      wants.rest(fetch);
    } else if (reached < fetch.target || fetch.check) {
      wants.ask(fetch);
    } else if (book.stop() != null && book.version() >= fetch.target) {
      // The host no longer claims what was wrong.
      office.rounds().add(Command.newBuilder().setConversation(book.id()).setResume(false).build());
    }
    endIfComplete(fetch, book);
  }

  void appended(Book book) {
    appender.appended(book);
    Fetch fetch = fetches.isEmpty() ? null : fetches.get(book.id());
    if (fetch != null) {
      drain(fetch);
    }
  }

  /** The log dropped history of this conversation, or stopped it. Returns its fetch. */
  @Nullable Fetch dropped(Book book, @Nullable String problem, boolean again) {
    appender.forget(book);
    Fetch fetch = book.forked() ? fetches.get(book.id()) : fetchOf(book);
    if (fetch != null && book.forked()) {
      end(fetch);
    } else if (fetch != null) {
      fetch.check |= !book.hosted();
      fetch.problem = problem != null ? problem : fetch.problem;
      if (again) {
        fetch.failures = Math.max(fetch.failures, drops.merge(book.id(), 1, Integer::sum));
      }
      wants.rest(fetch);
    }
    return fetch;
  }

  /** Whether history of the conversation from this peer is on its way into the log. */
  boolean hasProposed(Book book) {
    return appender.proposed(book) > book.version();
  }

  void signersArrived() {
    signerWait.retryAll();
  }

  private boolean appendAtOnce(Book book, ReceivedSegment received, boolean inStep, boolean bulk) {
    try {
      Outcome outcome = appender.append(book, received, inStep, false, !bulk);
      return outcome instanceof Outcome.Logged || outcome instanceof Outcome.Known;
    } catch (BadHistoryException _) {
      return false; // Its fetch finds the same, and acts on it.
    }
  }

  /** A hole is usually a packet that another overtook, or that is being sent again. */
  private void watchHole(Fetch fetch, long version) {
    link.afterEarlierPackets(
        () -> {
          if (fetch.state != State.DONE && reached(fetch) < Math.min(version, fetch.target)) {
            wants.ask(fetch);
          }
        });
  }

  /** Logs the segments that continue what is already proposed. */
  private void drain(Fetch fetch) {
    Book book = office.book(fetch.conversation);
    while (!fetch.arrived.isEmpty() && fetch.arrived.firstKey() <= appender.proposed(book)) {
      Arrival next = fetch.arrived.firstEntry().getValue();
      try {
        switch (appender.append(
            book, next.received(), next.inStep(), fetch.problem != null, fetch.urgent)) {
          case Outcome.NeedsSigners needs -> {
            signerWait.add(fetch, needs.claims());
            return;
          }
          case Outcome.Conflicts _ -> {
            fetch.failures++;
            wants.rest(fetch);
          }
          case Outcome.Logged _ -> fetch.failures = 0;
          case Outcome.Known _ -> {}
        }
      } catch (BadHistoryException e) {
        fail(fetch, book, e.getMessage());
      }
      signerWait.remove(fetch);
      waiting.release(link.peer(), fetch.arrived.pollFirstEntry().getValue());
    }
    endIfComplete(fetch, book);
  }

  private void dropNext(Fetch fetch) {
    dropBeyond(fetch, -1);
    wants.queue(fetch);
  }

  private void dropBeyond(Fetch fetch, long version) {
    var beyond = fetch.arrived.tailMap(version, true);
    beyond.values().forEach(arrival -> waiting.release(link.peer(), arrival));
    beyond.clear();
  }

  /** Whether the host still has what we held when we asked. If not, it is asked again later. */
  private boolean agrees(Fetch fetch, Book book, Question question, Answer answer) {
    long version = answer.getHead().getVersion();
    fetch.disputed = appender.contradicts(book, answer.getHead()) ? version : 0;
    if (fetch.disputed > 0) {
      fail(fetch, book, host + " has another history up to version " + version);
    } else if (version >= Math.min(question.after(), book.version())) {
      return true;
    } else if (answer.getRecovering()) {
      fetch.failures++;
      wants.rest(fetch);
    } else {
      fail(fetch, book, host + " has lost the versions after " + version);
    }
    return false;
  }

  private void fail(Fetch fetch, Book book, String problem) {
    link.blame(book.id() + ": " + problem);
    fetch.failures++;
    fetch.problem = problem;
    if (!book.hosted() && book.stop() == null) {
      Stop.Builder stop = Stop.newBuilder().setReason(problem);
      office.rounds().add(Command.newBuilder().setConversation(book.id()).setStop(stop).build());
    }
    wants.rest(fetch);
  }

  private long reached(Fetch fetch) {
    return fetch.reachedFrom(appender.proposed(office.book(fetch.conversation)));
  }

  private @Nullable Fetch fetchOf(Book book) {
    Fetch fetch = fetches.get(book.id());
    if (fetch != null || book.forked()) {
      return fetch;
    }
    if (fetches.size() >= MOST_FETCHES) {
      owner.overflowed();
      return null;
    }
    fetch = new Fetch(book.id(), owner.sinceIndex(), office.loop().nanos());
    fetch.target = appender.proposed(book);
    fetch.urgent = owner.isWatched(book);
    fetches.put(book.id(), fetch);
    return fetch;
  }

  private void endIfComplete(Fetch fetch, Book book) {
    boolean settled =
        fetch.state != State.ASKED && !(fetch.state == State.RESTING && fetch.failures > 0);
    if (fetch.state != State.DONE
        && settled
        && !fetch.check
        && fetch.arrived.isEmpty()
        && appender.proposed(book) >= fetch.target) {
      end(fetch);
      if (fetch.noted) {
        owner.completed(fetch.conversation);
      }
    }
  }

  private void end(Fetch fetch) {
    wants.end(fetch);
    signerWait.remove(fetch);
    dropBeyond(fetch, -1);
    fetches.remove(fetch.conversation);
  }

  private boolean belongs(String conversation) {
    if (Names.isConversation(conversation) && Names.hostOf(conversation).equals(host)) {
      return true;
    }
    link.blame("sent history of a conversation that it does not host");
    return false;
  }
}
