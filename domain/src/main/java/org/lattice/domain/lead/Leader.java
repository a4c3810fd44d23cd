package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.Domain;
import org.lattice.domain.Settings;
import org.lattice.domain.follow.Comparisons;
import org.lattice.domain.follow.Courier;
import org.lattice.domain.follow.Fetcher;
import org.lattice.domain.follow.Holding;
import org.lattice.domain.follow.Recovery;
import org.lattice.domain.follow.RootConflicts;
import org.lattice.domain.follow.Tracker;
import org.lattice.domain.host.ListAnswer;
import org.lattice.domain.host.PullAnswer;
import org.lattice.domain.host.Pusher;
import org.lattice.domain.host.Reception;
import org.lattice.domain.ledger.Admissions;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Lookahead;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.presence.Exchange;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.schedule.Chores;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.RelayPort;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.trust.Signer;

/**
 * The node that leads, for one term: the only one that proposes to the log or talks to other
 * domains. All its state is a cache of the ledger or a hint, and is thrown away when the term ends.
 * This class only routes; the decisions are in the host and follow packages.
 */
public final class Leader implements Ledger.Listener, Links.Handler {
  private static final double CHORE_SHARE = 0.5;
  private static final int MOST_TARGETS = 256;

  private static final long SWEEP_NANOS = 60 * SECOND;

  private final Scope scope;
  private final RelayPort relay;
  private final Ledger ledger;
  private final Office office;
  private final Links links;
  private final Holding holding;
  private final Recovery recovery;
  private final Reception reception;
  private final Pusher pusher;
  private final Comparisons comparisons;
  private final Exchange exchange;
  private final Doorman doorman;
  private final Lease lease;
  private final @Nullable Lookahead lookahead;
  private final Consumer<Head> reached;
  private final Map<String, Host> hosts = new LinkedHashMap<>();

  /** Our side of the conversations that one peer hosts. */
  private record Host(Link link, Courier courier, Fetcher fetcher, Tracker tracker) {}

  /** {@code nodes} takes a note for every node, this one included. */
  public Leader(
      Settings settings, Domain.Parts parts, Ledger ledger, Consumer<Note.Builder> nodes) {
    this.scope = new Scope(parts.loop());
    this.relay = parts.relay();
    this.ledger = ledger;
    this.reached = head -> nodes.accept(Note.newBuilder().addReached(head));
    Rounds rounds = new Rounds(scope, parts.log(), settings.roundNanos());
    Admissions admissions = new Admissions(scope, ledger, parts.keyring(), rounds);
    Chores chores = new Chores(scope, CHORE_SHARE);
    Signing signing = new Signing(scope, ledger.signers(), rounds::gapNanos);
    // An operator's override may lose history as a restore does, and followers must hear of it.
    long epoch = epoch(rounds) + parts.log().status().era();
    this.office =
        new Office(
            scope,
            ledger,
            rounds,
            signing,
            admissions,
            new Timekeeper(scope, ledger, rounds),
            chores,
            epoch);
    this.links = new Links(scope, relay, parts.keyring(), chores, this);
    this.doorman = new Doorman(ledger.store(), rounds);
    this.lease = new Lease(scope, parts.log());
    this.lookahead = parts.spareCore() == null ? null : new Lookahead(ledger, parts.spareCore());
    this.holding = new Holding(office);
    this.recovery = new Recovery(office, links, holding);
    this.reception = new Reception(office, links, recovery::takesEdits);
    this.pusher = new Pusher(office, links);
    this.comparisons = new Comparisons(office, links);
    this.exchange =
        new Exchange(office, links, shown -> nodes.accept(Note.newBuilder().addAllShown(shown)));
  }

  public void start(long term) {
    listeners().forEach(ledger::listen);
    ledger.signers().inMemory().forEach(links::learn);
    relay.claim(term, links);
    lease.keepRenewing(term);
    new RootConflicts(office).start();
    ledger.peers().forEach(this::host);
    for (Book book : ledger.booksWithOutbox()) {
      book.outbox().writers().forEach(writer -> held(book, writer));
    }
    Stored.names(ledger.store(), Keys.STOPPED.of()).forEach(id -> stopChanged(office.book(id)));
    scope.schedule(SWEEP_NANOS, this::sweep);
  }

  public void close() {
    scope.close();
    relay.release();
    listeners().forEach(ledger::forget);
  }

  public Exchange exchange() {
    return exchange;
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
          reception.submit(
              office.book(command.getConversation()), Stored.delta(command.getOrder().getDelta()));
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
      host(book.host()).courier().hurry(book, delta);
    }
  }

  /** Someone on one of this domain's nodes is waiting for a followed conversation. */
  public void wanted(String conversation) {
    Book book = office.book(conversation);
    if (ledger.trusts(book.host()) || ledger.isPeer(book.host())) {
      host(book.host()).fetcher().inquire(book);
    } else {
      reached.accept(Head.newBuilder().setConversation(conversation).build());
    }
  }

  @Override
  public void receive(Link link, Packet packet) {
    Host host = host(link.peer());
    office.time().heard(link.peer(), packet.getClockMs());
    int infos =
        Math.min(
            Math.max(packet.getSignerInfosCount(), packet.getVouchingsCount()),
            Admissions.MOST_PER_PACKET);
    if (infos > 0 && link.grants(infos)) {
      office.admissions().receive(link.peer(), packet);
      host.fetcher().signersArrived();
    }
    // As host.
    if (packet.hasSubmission()) {
      submit(link, packet.getSubmission(), packet.getMeasures().getCopies() == 0);
    }
    if (packet.hasConfirmed()) {
      pusher.confirmed(link, packet.getConfirmed());
    }
    if (packet.hasListRequest()) {
      list(host, packet.getListRequest());
    }
    packet.getPullsList().forEach(pull -> PullAnswer.start(office, link, pull));
    if (packet.getSignerRequestsCount() > 0) {
      sendSigners(link, packet.getSignerRequestsList());
    }
    // As follower.
    if (packet.hasPush()) {
      host.tracker().pushed(packet.getPush());
    }
    if (packet.hasListing()) {
      host.tracker().listed(packet.getListing());
    }
    packet.getHistoriesList().forEach(host.fetcher()::history);
    packet.getReceiptsList().forEach(host.courier()::receipt);
    for (Refusal refusal : packet.getRefusalsList()) {
      if (!host.courier().refused(refusal)) {
        break;
      }
    }
    packet.getComparisonsList().forEach(head -> comparisons.receive(link, head));
    recovery.receive(link, packet);
    if (packet.getCursorsCount() > 0) {
      exchange.fromPeer(link, packet.getCursorsList());
    }
  }

  @Override
  public void met(Signer signer) {
    office.admissions().log(signer);
  }

  @Override
  public void back(Link link) {
    Host host = host(link.peer());
    host.courier().back();
    host.fetcher().back();
    host.tracker().back();
    recovery.back(link);
    pusher.back(link);
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (!book.hosted()) {
      Host host = host(book.host());
      host.fetcher().appended(book);
      host.courier().appended(book, segment);
    }
  }

  @Override
  public void misfit(Book book) {
    if (!book.hosted()) {
      host(book.host()).fetcher().misfit(book);
    }
  }

  @Override
  public void held(Book book, WriterId writer) {
    host(book.host()).courier().held(book, writer);
  }

  @Override
  public void stopChanged(Book book) {
    if (!book.hosted()) {
      host(book.host()).fetcher().stopChanged(book);
    }
  }

  /** What users should be told. */
  public Health health() {
    Health.Builder health = Health.newBuilder().addAllUnreported(recovery.unreported());
    List<Head> targets = new ArrayList<>();
    for (Host host : hosts.values()) {
      if (host.link().lost()) {
        health.addUnreachable(host.link().peer());
      } else if (host.tracker().behind()) {
        health.addBehind(host.link().peer());
      }
      host.fetcher().addTargets(targets, MOST_TARGETS);
    }
    return health.addAllTargets(targets).build();
  }

  /** What operators should be told. */
  public List<PeerStatus> peers() {
    List<PeerStatus> peers = new ArrayList<>();
    for (Host host : hosts.values()) {
      Link link = host.link();
      long outbox = host.courier().waitingDeltas();
      peers.add(
          new PeerStatus(
              link.peer(),
              link.reachable(),
              link.roundTripNanos() / 1e6,
              link.lossRate(),
              outbox,
              host.fetcher().missing(),
              outbox == 0 && host.tracker().isCaughtUp() && pusher.isCaughtUp(link.peer()),
              link.lastError()));
    }
    links
        .rejected()
        .forEach(
            (peer, reason) -> peers.add(new PeerStatus(peer, false, 0, 0, 0, 0, false, reason)));
    return peers;
  }

  private void submit(Link link, Submission submission, boolean bulk) {
    if (lookahead == null) {
      reception.submit(link, submission, bulk);
      return;
    }
    // The spare core checks it while the loop reads the frames that came with it.
    lookahead.check(signatures -> Reception.checkAhead(signatures, link.peer(), submission));
    scope.execute(() -> reception.submit(link, submission, bulk));
  }

  private void list(Host host, ListRequest request) {
    Link link = host.link();
    if (request.hasSince()) {
      if (!pusher.refill(link, request)) {
        ListAnswer.start(office, link, request.getId(), request.getSince());
      }
      return;
    }
    Runnable report =
        () -> ListAnswer.report(office, link, request.getId(), request.getRecoverAfter());
    if (request.getRecoverAfter().isEmpty()) {
      host.tracker().fence(report);
    } else {
      report.run();
    }
  }

  private void sendSigners(Link link, List<ByteString> ids) {
    if (link.grants(Math.min(ids.size(), Admissions.MOST_PER_PACKET))) {
      office.admissions().answer(ids, link.out());
    }
  }

  private Host host(String peer) {
    Host host = hosts.get(peer);
    if (host == null) {
      Link link = links.to(peer);
      Fetcher fetcher = new Fetcher(office, link, peer, holding, reached);
      host = new Host(link, new Courier(office, link), fetcher, new Tracker(office, link, fetcher));
      hosts.put(peer, host);
    }
    return host;
  }

  /** Calls peers that are newly trusted, and forgets silent domains that we share nothing with. */
  private void sweep() {
    ledger.peers().forEach(this::host);
    List<String> awaited = recovery.unreported();
    for (Link link : List.copyOf(links.all())) {
      if (link.lost() && !ledger.isPeer(link.peer()) && !awaited.contains(link.peer())) {
        Host host = hosts.remove(link.peer());
        if (host != null) {
          host.tracker().close();
        }
        pusher.forget(link.peer());
        links.drop(link);
      }
    }
    scope.schedule(SWEEP_NANOS, this::sweep);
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
    return List.of(pusher, this, reception, recovery, comparisons);
  }
}
