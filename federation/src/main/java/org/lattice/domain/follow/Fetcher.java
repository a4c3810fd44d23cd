package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.domain.follow.Appender.Outcome;
import org.lattice.domain.follow.Fetch.Arrival;
import org.lattice.domain.follow.Fetch.Question;
import org.lattice.domain.follow.Fetch.State;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.link.PeerChannel;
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
public final class Fetcher {
  public static final int MOST_FETCHES = 65_536;
  private static final int MOST_REMEMBERED = 4096;

  /** For this long after an outage, what arrives may have been written during it. */
  private static final long SETTLING_NANOS = 10 * SECOND;

  private final LeaderTerm term;
  private final PeerChannel link;
  private final String host;
  private final WaitingHistory waiting;
  private final Owner owner;
  private final Appender appender;
  private final Wants wants;
  private final Bundles bundles;
  private final SignerWait signerWait;

  /** Oldest first. */
  private final Map<String, Fetch> fetches = new LinkedHashMap<>();

  /** Those that lack nothing but the commit of what has been proposed. */
  private final Map<String, Fetch> landing = new HashMap<>();

  /** How often the log has dropped a conversation's history, which is asked for ever less often. */
  private final Map<String, Integer> drops = new LruMap<>(MOST_REMEMBERED);

  /** Whoever the history is fetched for. */
  public interface Owner {
    /** Whether someone in this domain waits for the conversation. */
    boolean isWatched(ConversationCopy copy);

    /** The index of the host's log that a new fetch must hold the stored position at. */
    long sinceIndex();

    /** The peer's answer to an inquiry. */
    void reached(Head head);

    /** A fetch that the log had noted is complete. */
    void completed(String conversation);

    /** There was no room to remember that something is missing. */
    void overflowed();
  }

  Fetcher(LeaderTerm term, FetchParts fetching, PeerChannel link, String host, Owner owner) {
    this(term, fetching, link, host, owner, new Appender(term, fetching, link));
  }

  public Fetcher(
      LeaderTerm term,
      FetchParts fetching,
      PeerChannel link,
      String host,
      Owner owner,
      Appender appender) {
    this.term = term;
    this.link = link;
    this.host = host;
    this.waiting = fetching.waiting();
    this.owner = owner;
    this.appender = appender;
    this.wants = new Wants(term.loop(), Wants.Peer.over(link), this::reached);
    this.bundles =
        new Bundles(
            fetching.bundles(),
            request -> link.out().addBundleRequests(request),
            wants,
            this::reached);
    this.signerWait =
        new SignerWait(term.loop(), fetching.signerGate(), link, this::drain, this::dropNext);
  }

  Collection<Fetch> fetches() {
    return fetches.values();
  }

  /** Whether everything that is known of is in the log. */
  public boolean isIdle() {
    return fetches.isEmpty() && appender.isIdle();
  }

  /** Whether the conversation's history has lately failed a check, or not come. */
  public boolean isFailing(String conversation) {
    Fetch fetch = fetches.get(conversation);
    return fetch != null && fetch.failures > 0;
  }

  @Nullable Fetch find(String conversation) {
    return fetches.get(conversation);
  }

  /** By conversation, the ended fetches whose history readers cannot see yet. */
  Map<String, Fetch> landing() {
    return landing;
  }

  public boolean isFetching(String conversation) {
    return fetches.containsKey(conversation);
  }

  long lastWant() {
    return wants.lastId();
  }

  public void connected() {
    wants.newConnection();
    fetches.values().forEach(wants::queue);
  }

  /** Only the connection that brought a segment can vouch for the host that sent it. */
  public void disconnected() {
    signerWait.clear();
    appender.disconnected();
    bundles.disconnected();
    fetches.values().forEach(fetch -> dropBeyond(fetch, -1));
  }

  /** Forgets everything. */
  public void close() {
    bundles.disconnected();
    List.copyOf(fetches.values()).forEach(this::end);
  }

  /** Asks for no more of one conversation. */
  public void abandon(String conversation) {
    Fetch fetch = fetches.get(conversation);
    if (fetch != null) {
      end(fetch);
    }
  }

  /** Nobody waits for a {@code bulk} one. */
  public void segment(ReceivedSegment received, boolean bulk) {
    Segment segment = received.segment();
    ConversationCopy copy =
        isOfHost(segment.conversation())
            ? term.ledger().conversation(segment.conversation())
            : null;
    if (copy == null || takesNothing(copy)) {
      return;
    }
    Fetch fetch = fetches.isEmpty() ? null : fetches.get(copy.id());
    boolean inStep = fetch == null && link.connectedNanos() > SETTLING_NANOS;
    long proposed = appender.proposed(copy);
    if (fetch == null
        && segment.after() <= proposed
        && appendAtOnce(copy, received, inStep, bulk)) {
      return;
    }
    fetch = fetchOf(copy);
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
  public boolean named(Head head, boolean coming) {
    return named(head, coming, wants::ask);
  }

  /** One page of the host's listing. */
  void listed(List<Head> page) {
    List<Fetch> lacking = new ArrayList<>(page.size());
    for (Head head : page) {
      var _ = named(head, false, link.level() >= Levels.SECOND ? lacking::add : wants::ask);
    }
    bundles.add(lacking);
  }

  /** Call it once the packets before this word of the host's have been handled. */
  void bundleSent(long request) {
    bundles.sent(request);
  }

  private boolean named(Head head, boolean coming, Consumer<Fetch> ask) {
    if (!belongs(head.getConversation())) {
      return false;
    }
    ConversationCopy copy = term.ledger().conversation(head.getConversation());
    Fetch fetch = head.getVersion() > appender.proposed(copy) ? fetchOf(copy) : null;
    if (fetch != null) {
      fetch.target = Math.max(fetch.target, head.getVersion());
      if (!coming) {
        fetch.listed = true;
        ask.accept(fetch);
      }
    } else if (!coming && head.getVersion() > copy.version() && !copy.isErased()) {
      Fetch proposed = new Fetch(copy.id(), 0, term.loop().nanos());
      proposed.target = head.getVersion();
      proposed.listed = true;
      awaitCommit(proposed, copy);
    }
    return true;
  }

  /** Has the peer's head compared with ours, and what is missing sent. Null if that cannot be. */
  @Nullable Fetch check(ConversationCopy copy, boolean urgent) {
    if (copy.isErased()) {
      Fetch settled = new Fetch(copy.id(), 0, term.loop().nanos());
      settled.state = State.DONE;
      return settled;
    }
    Fetch fetch = fetchOf(copy);
    if (fetch != null) {
      fetch.check = true;
      fetch.urgent |= urgent;
      wants.ask(fetch);
    }
    return fetch;
  }

  /** As {@link #check}, and tells the owner the head, from a want that is sent after this call. */
  void inquire(ConversationCopy copy) {
    if (copy.isErased()) {
      term.loop()
          .execute(() -> owner.reached(Head.newBuilder().setConversation(copy.id()).build()));
      return;
    }
    Fetch fetch = fetchOf(copy);
    if (fetch != null) {
      fetch.inquiry = true;
      var _ = check(copy, true);
    }
  }

  /** What has not been handled of the history before the answer is asked for again. */
  public void answered(Answer answer) {
    Head head = answer.getHead();
    wants.closed(head.getConversation(), answer.getWant());
    Fetch fetch = fetches.get(head.getConversation());
    Question question = fetch == null ? null : wants.answered(fetch, answer.getWant());
    if (fetch == null || question == null) {
      return;
    }
    ConversationCopy copy = term.ledger().conversation(fetch.conversation);
    if (fetch.target == question.target() && head.getVersion() < fetch.target) {
      // Only a leader in office answers, so the peer's earlier claim was false or has been lost.
      fetch.target = Math.max(appender.proposed(copy), head.getVersion());
      dropBeyond(fetch, fetch.target);
    }
    fetch.target = Math.max(fetch.target, head.getVersion());
    if (question.check()) {
      fetch.check = !agrees(fetch, copy, question, answer);
      if (question.inquiry()) {
        fetch.inquiry = false;
        owner.reached(head);
      }
    }
    long reached = reached(fetch);
    fetch.listed |= reached < head.getVersion();
    if (reached < head.getVersion() && reached == question.after() && fetch.failures++ > 0) {
      wants.rest(fetch);
    } else if (reached < fetch.target || fetch.check) {
      wants.ask(fetch);
    } else if (copy.stop() != null && copy.version() >= fetch.target) {
      // The host no longer claims what was wrong.
      term.rounds().add(Command.newBuilder().setConversation(copy.id()).setResume(false).build());
    }
    endIfComplete(fetch, copy);
  }

  public void appended(ConversationCopy copy) {
    appender.appended(copy);
    if (!landing.isEmpty()) {
      landing.computeIfPresent(
          copy.id(), (_, ended) -> ended.target > copy.version() ? ended : null);
    }
    Fetch fetch = fetches.isEmpty() ? null : fetches.get(copy.id());
    if (fetch != null) {
      drain(fetch);
    }
  }

  /** The log dropped history of this conversation, or stopped it. Returns its fetch. */
  @Nullable Fetch dropped(ConversationCopy copy, @Nullable String problem, boolean again) {
    appender.forget(copy);
    landing.remove(copy.id());
    Fetch fetch = takesNothing(copy) ? fetches.get(copy.id()) : fetchOf(copy);
    if (fetch != null && takesNothing(copy)) {
      end(fetch);
    } else if (fetch != null) {
      fetch.check |= !copy.hosted();
      fetch.problem = problem != null ? problem : fetch.problem;
      if (again) {
        fetch.failures = Math.max(fetch.failures, drops.merge(copy.id(), 1, Integer::sum));
      }
      wants.rest(fetch);
    }
    return fetch;
  }

  /** The log dropped what this peer sent, which is asked for again after a rest. */
  public void misfit(ConversationCopy copy) {
    var _ = dropped(copy, null, true);
  }

  /** Whether history of the conversation from this peer is on its way into the log. */
  public boolean hasProposed(ConversationCopy copy) {
    return appender.proposed(copy) > copy.version();
  }

  public void signersArrived() {
    signerWait.retryAll();
  }

  private boolean appendAtOnce(
      ConversationCopy copy, ReceivedSegment received, boolean inStep, boolean bulk) {
    try {
      Outcome outcome = appender.append(copy, received, inStep, false, !bulk);
      return outcome instanceof Outcome.Logged
          || (outcome instanceof Outcome.Known
              && received.segment().end() <= appender.proposed(copy));
    } catch (BadHistoryException _) {
      return false; // Its fetch finds the same, and acts on it.
    }
  }

  /** A hole is usually a packet that another overtook, or that is being sent again. */
  private void watchHole(Fetch fetch, long version) {
    Runnable ask =
        () -> {
          if (fetch.state != State.DONE
              && fetch.state != State.BUNDLED
              && reached(fetch) < Math.min(version, fetch.target)) {
            wants.ask(fetch);
          }
        };
    if (fetch.urgent) {
      link.afterEarlierUrgentPackets(ask);
    } else {
      link.afterEarlierPackets(ask);
    }
  }

  /** Logs the segments that continue what is already proposed. */
  private void drain(Fetch fetch) {
    ConversationCopy copy = term.ledger().conversation(fetch.conversation);
    while (!fetch.arrived.isEmpty() && fetch.arrived.firstKey() <= appender.proposed(copy)) {
      Arrival next = fetch.arrived.firstEntry().getValue();
      try {
        switch (appender.append(
            copy, next.received(), next.inStep(), fetch.problem != null, fetch.urgent)) {
          case Outcome.NeedsSigners needs -> {
            signerWait.add(fetch, needs.claims());
            return;
          }
          case Outcome.Conflicts _ -> {
            fetch.failures++;
            wants.rest(fetch);
          }
          case Outcome.Logged _ -> fetch.failures = 0;
          case Outcome.Known _ -> {
            if (appender.proposed(copy) < next.segment().end()) {
              wants.ask(fetch); // It is being read from an earlier version.
            }
          }
        }
      } catch (BadHistoryException e) {
        fail(fetch, copy, e.getMessage());
      }
      signerWait.remove(fetch);
      waiting.release(link.peer(), fetch.arrived.pollFirstEntry().getValue());
    }
    endIfComplete(fetch, copy);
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
  private boolean agrees(Fetch fetch, ConversationCopy copy, Question question, Answer answer) {
    long version = answer.getHead().getVersion();
    boolean contradicts = appender.contradicts(copy, answer.getHead());
    if (copy.isBorrowed() && version <= copy.version() && !answer.getRecovering()) {
      boolean upheld = version == copy.version() && !contradicts;
      appender.judgeLoan(copy, upheld);
      if (!upheld) {
        fetch.failures++;
        wants.rest(fetch);
      }
      return upheld;
    }
    fetch.disputed = contradicts ? version : 0;
    if (fetch.disputed > 0) {
      fail(fetch, copy, host + " has another history up to version " + version);
    } else if (version >= Math.min(question.after(), copy.version())) {
      return true;
    } else if (answer.getRecovering()) {
      fetch.failures++;
      wants.rest(fetch);
    } else {
      fail(fetch, copy, host + " has lost the versions after " + version);
    }
    return false;
  }

  private void fail(Fetch fetch, ConversationCopy copy, String problem) {
    link.blame(copy.id() + ": " + problem);
    fetch.failures++;
    fetch.problem = problem;
    if (!copy.hosted() && copy.stop() == null) {
      Stop.Builder stop = Stop.newBuilder().setReason(problem);
      term.rounds().add(Command.newBuilder().setConversation(copy.id()).setStop(stop).build());
    }
    wants.rest(fetch);
  }

  private long reached(Fetch fetch) {
    return fetch.reachedFrom(appender.proposed(term.ledger().conversation(fetch.conversation)));
  }

  private @Nullable Fetch fetchOf(ConversationCopy copy) {
    Fetch fetch = fetches.get(copy.id());
    if (fetch != null || takesNothing(copy)) {
      return fetch;
    }
    if (fetches.size() >= MOST_FETCHES) {
      owner.overflowed();
      return null;
    }
    fetch = new Fetch(copy.id(), owner.sinceIndex(), term.loop().nanos());
    fetch.target = appender.proposed(copy);
    fetch.urgent = owner.isWatched(copy);
    fetches.put(copy.id(), fetch);
    return fetch;
  }

  private void endIfComplete(Fetch fetch, ConversationCopy copy) {
    boolean settled =
        fetch.state != State.ASKED && !(fetch.state == State.RESTING && fetch.failures > 0);
    if (fetch.state != State.DONE
        && settled
        && !fetch.check
        && fetch.arrived.isEmpty()
        && appender.proposed(copy) >= fetch.target) {
      end(fetch);
      awaitCommit(fetch, copy);
      if (fetch.noted) {
        owner.completed(fetch.conversation);
      }
    }
  }

  private void awaitCommit(Fetch ended, ConversationCopy copy) {
    if (!copy.hosted()
        && ended.target > copy.version()
        && ended.target <= appender.proposed(copy)) {
      landing.merge(
          copy.id(), ended, (earlier, later) -> earlier.listed && !later.listed ? earlier : later);
    }
  }

  private void end(Fetch fetch) {
    wants.end(fetch);
    signerWait.remove(fetch);
    dropBeyond(fetch, -1);
    fetches.remove(fetch.conversation);
  }

  private static boolean takesNothing(ConversationCopy copy) {
    return copy.forked() || copy.isErased();
  }

  private boolean belongs(String conversation) {
    return isOfHost(Names.isConversation(conversation) ? conversation : "");
  }

  /** Of a well-formed id. */
  private boolean isOfHost(String conversation) {
    if (Names.isHostedBy(conversation, host)) {
      return true;
    }
    link.blame("sent history of a conversation that it does not host");
    return false;
  }
}
