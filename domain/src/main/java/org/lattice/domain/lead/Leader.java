package org.lattice.domain.lead;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.Domain;
import org.lattice.domain.Settings;
import org.lattice.domain.follow.RootConflicts;
import org.lattice.domain.follow.Subscription;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.ledger.Admissions;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.presence.Exchange;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.Watched;
import org.lattice.domain.schedule.Chores;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.RelayPort;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Position;

/**
 * The node that leads, for one term: the only one that proposes to the log or talks to other
 * domains. All its state is a cache of the ledger or a hint, and is thrown away when the term ends.
 * This class only routes; the decisions are in the host and follow packages.
 */
public final class Leader implements Ledger.Listener {
  private static final double CHORE_SHARE = 0.5;

  private final Scope scope;
  private final RelayPort relay;
  private final Ledger ledger;
  private final Consumer<Note.Builder> nodes;
  private final Office office;
  private final Peers peers;
  private final Doorman doorman;
  private final Lease lease;

  /**
   * @param nodes takes a note for every node, this one included
   * @param gatherMillis for how long this domain asks that changes be gathered
   */
  public Leader(
      Settings settings,
      Domain.Parts parts,
      Ledger ledger,
      Consumer<Note.Builder> nodes,
      IntSupplier gatherMillis) {
    this.scope = new Scope(parts.loop());
    this.relay = parts.relay();
    this.ledger = ledger;
    this.nodes = nodes;
    Rounds rounds = new Rounds(scope, parts.log(), settings.roundNanos());
    Admissions admissions = new Admissions(scope, ledger, parts.keyring(), rounds);
    Signing signing = new Signing(scope, ledger.signers(), rounds::gapNanos);
    Timekeeper time = new Timekeeper(scope, ledger, rounds);
    this.office =
        new Office(
            scope, ledger, rounds, signing, admissions, time, new Chores(scope, CHORE_SHARE));
    this.doorman = new Doorman(ledger.store(), rounds);
    this.lease = new Lease(scope, parts.log());
    // An operator's override may lose history as a restore does, and followers must hear of it.
    long epoch = epoch(rounds) + parts.log().status().era();
    this.peers =
        new Peers(
            office,
            relay,
            parts.keyring(),
            new Publisher.Term(epoch, lease::confirm, gatherMillis),
            parts.spareCores().stream().map(worker -> scope.guard(worker)).toList(),
            nodes);
  }

  /** {@code before} is the last that an earlier leader told this node. */
  public void start(long term, Health before) {
    peers.links().paced().inherit((double) before.getPace());
    listeners().forEach(ledger::listen);
    peers.start();
    relay.claim(term, peers.links());
    lease.keepRenewing();
    new RootConflicts(office).start();
    for (Book book : ledger.booksWithOutbox()) {
      book.outbox().writers().forEach(writer -> held(book, writer));
    }
    for (String id : Stored.names(ledger.store(), Keys.LACKING.of())) {
      Book book = office.book(id);
      subscription(book).resumeNoted(book);
    }
    Stored.names(ledger.store(), Keys.STOPPED.of()).forEach(id -> stopChanged(office.book(id)));
  }

  public void close() {
    scope.close();
    relay.release();
    listeners().forEach(ledger::forget);
  }

  public Exchange exchange() {
    return peers.exchange();
  }

  /** How long the oldest live work has waited for the loop or the log. */
  long queueNanos() {
    return Math.max(peers.links().inbound().waitNanos(), office.rounds().waitNanos());
  }

  /** The ledger has applied this leader's oldest round. */
  public void roundApplied() {
    office.rounds().applied();
  }

  /** A command from one of this domain's nodes. */
  public void command(Command command) {
    if (office.rounds().overloaded()
        || (!command.getToken().isEmpty() && !doorman.admits(command.getToken()))) {
      return;
    }
    switch (command.getKindCase()) {
      case ORDER ->
          peers
              .reception()
              .submit(
                  office.book(command.getConversation()),
                  Stored.delta(command.getOrder().getDelta()));
      case HOLD -> hold(command.toBuilder().clearToken().build());
      case CHECKED -> office.rounds().addUnhurried(command, null);
      case ROWS -> doorman.write(command);
      default -> office.rounds().add(command);
    }
  }

  private void hold(Command command) {
    if (!lease.holds()) {
      // A later leader may have ended the token, so the delta leaves only once it is committed.
      office.rounds().add(command);
      return;
    }
    office.rounds().addUnhurried(command, null);
    Book book = office.book(command.getConversation());
    Delta delta = Stored.delta(command.getHold().getDelta());
    if (ledger.refusals().covering(book, delta) == null) {
      peers.host(book.host()).submitter().hurry(book, delta);
    }
  }

  /** Someone on one of this domain's nodes waits to hear how far a conversation's host has it. */
  void wanted(String conversation) {
    Book book = office.book(conversation);
    if (mayCall(book.host())) {
      subscription(book).inquire(book);
    } else {
      nodes.accept(Note.newBuilder().addReached(Head.newBuilder().setConversation(conversation)));
    }
  }

  /** Someone on one of this domain's nodes has opened or read a followed conversation. */
  void opened(String conversation) {
    Book book = office.book(conversation);
    if (mayCall(book.host())) {
      subscription(book).watch(book);
    }
  }

  void watched(Watched watched) {
    if (mayCall(watched.getHost())) {
      peers.host(watched.getHost()).subscription().watchAll(watched.getHashesList());
    }
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (!book.hosted()) {
      Peers.Host host = peers.host(book.host());
      host.subscription().appended(book);
      host.submitter().appended(book, segment);
    }
  }

  @Override
  public void misfit(Book book) {
    if (!book.hosted()) {
      subscription(book).misfit(book);
    }
  }

  @Override
  public void held(Book book, WriterId writer) {
    peers.host(book.host()).submitter().held(book, writer);
  }

  @Override
  public void stopChanged(Book book) {
    if (!book.hosted()) {
      subscription(book).stopChanged(book);
    }
  }

  /** What users should be told. */
  public Health health() {
    return peers.health();
  }

  /** The version that the host is known to have, if the copy counts as behind, and otherwise 0. */
  long target(String conversation) {
    return peers.target(conversation);
  }

  /** What operators should be told. */
  public List<PeerStatus> peers() {
    return peers.statuses();
  }

  private Subscription subscription(Book book) {
    return peers.host(book.host()).subscription();
  }

  private boolean mayCall(String host) {
    return ledger.trusts(host) || ledger.isPeer(host);
  }

  /** A domain's first leader, and the first after a restore, names the epoch. */
  private long epoch(Rounds rounds) {
    byte[] row = ledger.store().get(Keys.EPOCH.of());
    if (row != null) {
      return Stored.parse(Position.parser(), row).getEpoch();
    }
    long epoch = 1 + (scope.random().nextLong() >>> 12);
    rounds.add(
        Stored.write(
            Stored.put(
                Keys.EPOCH.of(), Position.newBuilder().setEpoch(epoch).build().toByteString())));
    return epoch;
  }

  private List<Ledger.Listener> listeners() {
    List<Ledger.Listener> listeners = new ArrayList<>(peers.listeners());
    listeners.add(this);
    return listeners;
  }
}
