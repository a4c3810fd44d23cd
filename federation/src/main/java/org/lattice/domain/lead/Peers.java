package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.follow.Audiences;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.HeadRenewal;
import org.lattice.domain.follow.HostSubscription;
import org.lattice.domain.follow.ReceivedSegment;
import org.lattice.domain.follow.Submitter;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.host.ReceivedSubmission;
import org.lattice.domain.inner.Arrivals;
import org.lattice.domain.inner.Junction;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.recovery.Recovery;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Worker;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.WirePack;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Vouching;

/** A leader's dealings with other domains. It gives each part of a packet to whoever acts on it. */
final class Peers implements Outside, Links.Handler {
  private static final long SWEEP_NANOS = 60 * SECOND;

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final Signing signing;
  private final Timekeeper time;
  private final Ledger ledger;
  private final Links links;
  private final FetchParts fetching;
  private final Recovery recovery;
  private final Audiences audiences;
  private final Fellows fellows;
  private final LeaderParts parts;
  private final Neighbours neighbours;
  private final Hosting hosting;
  private final Publisher publisher;
  private final Signatures signaturesForAnyThread;
  private final IntSupplier gatherMillis;

  /** Null while this shard holds the hosted conversations itself. */
  private final @Nullable Junction junction;

  private final Map<String, Host> hosts = new LinkedHashMap<>();

  /** By connected peer, the corrections of our clock that it was last sent. */
  private final Map<String, Vouching> corrected = new HashMap<>();

  /** Our side of the conversations that one peer hosts. */
  record Host(
      Link link,
      Submitter submitter,
      HostSubscription subscription,
      VouchingRenewal renewal,
      HeadRenewal heads) {
    /** A connection has begun, or the peer has shown a key. */
    void checkKey() {
      renewal.check();
      heads.check();
    }
  }

  Peers(LeaderParts parts, Environment environment, List<Worker> spareCores) {
    Keyring keyring = environment.keyring();
    this.term = parts.term();
    this.signerGate = parts.signerGate();
    this.signing = parts.signing();
    this.time = parts.time();
    this.ledger = term.ledger();
    this.signaturesForAnyThread = ledger.signers().signaturesForAnyThread();
    this.fetching = parts.fetching();
    this.gatherMillis = parts.publishing().gatherMillis();

    this.links =
        new Links(
            term.loop(),
            environment.relays(),
            keyring,
            spareCores,
            term.buffer("credit", Links.LENT_BYTES),
            this);
    this.recovery = new Recovery(term, fetching, links, this::hasReportedToShards);
    this.audiences = new Audiences(term, keyring, links);
    this.fellows =
        new Fellows(
            parts,
            environment,
            fetching,
            links,
            audiences,
            peer -> host(peer).subscription().isCaughtUp());
    this.parts = parts;
    this.neighbours = environment.neighbours();
    this.hosting = new Hosting(parts, links, recovery::takesEdits);
    this.publisher = hosting.publisher();
    this.junction =
        ledger.keys().hasHosted()
            ? null
            : new Junction(
                term, signerGate, time, links, environment.neighbours(), gatherMillis, this::host);
  }

  @Override
  public void start(long termNumber, Health before) {
    links.paced().inherit((double) before.getPace());
    Arrivals arrivals = parts.listen(neighbours);
    if (junction != null) {
      junction.start(termNumber, arrivals);
    }
    ledger.signers().inMemory().forEach(links::learn);
    sweep();
    audiences.start();
    fellows.start(termNumber, arrivals);
    Restores.afterWithdrawing(term, () -> links.claim(ledger.keys().peers(), termNumber));
  }

  @Override
  public void close() {
    links.release();
  }

  @Override
  public List<Ledger.Listener> listeners() {
    return ImmutableList.<Ledger.Listener>builder()
        .addAll(hosting.listeners())
        .add(recovery, fellows.comparisons)
        .build();
  }

  @Override
  public Hosting hosting() {
    return hosting;
  }

  @Override
  public int peerCount() {
    return links.all().size();
  }

  @Override
  public long inboundWaitNanos() {
    return links.inbound().waitNanos();
  }

  Fellows fellows() {
    return fellows;
  }

  Host host(String peer) {
    Host host = hosts.get(peer);
    if (host == null) {
      Link link = links.to(peer);
      host =
          new Host(
              link,
              new Submitter(term, signerGate, signing, link),
              new HostSubscription(term, fetching, link),
              new VouchingRenewal(term.loop(), ledger.vouchings(), link),
              new HeadRenewal(term, fetching, link));
      hosts.put(peer, host);
    }
    return host;
  }

  @Override
  public void connected(Link link) {
    Host host = host(link.peer());
    link.out().setProvenTimeMs(ledger.keyClock().provenMillis());
    corrected.remove(link.peer());
    sendCorrections(link);
    audiences.connected(link);
    publisher.connected(link);
    if (junction != null) {
      junction.connected(link);
    }
    host.subscription().connected();
    host.submitter().connected();
    link.out().setKeepsOrder(true);
    host.checkKey();
    recovery.connected(link);
  }

  @Override
  public void disconnected(Link link) {
    corrected.remove(link.peer());
    publisher.disconnected(link);
    if (junction != null) {
      junction.disconnected(link);
    }
    host(link.peer()).subscription().disconnected();
    recovery.disconnected(link);
    fellows.lost(link);
  }

  @Override
  public void sending(Link link, Packet.Builder packet) {
    audiences.sending(link, packet);
  }

  @Override
  public void granted(Link link) {
    publisher.granted(link);
    if (junction != null) {
      junction.granted(link);
    }
    host(link.peer()).submitter().granted();
  }

  @Override
  public void clock(Link link, long wallMillis) {
    time.heard(link.peer(), wallMillis);
    if (junction != null) {
      junction.clock(wallMillis);
    }
    sendCorrections(link);
  }

  private void sendCorrections(Link link) {
    Vouching corrections = time.corrections();
    if (corrections != null && !corrections.equals(corrected.put(link.peer(), corrections))) {
      link.out().addVouchings(corrections);
    }
  }

  @Override
  public Runnable read(Link link, Packet packet, boolean bulk, boolean onSpareCore) {
    // History that nobody watches may never be read, so its signatures are left until then.
    Signatures signatures = onSpareCore ? signaturesForAnyThread : null;
    // A spare core checks for the hosted shards too, whose loops each would have to.
    ReceivedSubmission submission =
        packet.hasSubmission() && (junction == null || onSpareCore)
            ? ReceivedSubmission.parse(
                packet.getSubmission(), link.peer(), ledger.domain(), signatures)
            : null;
    List<ReceivedSegment> segments = new ArrayList<>(packet.getSegmentsCount());
    try {
      for (ByteString bytes : packet.getSegmentsList()) {
        segments.add(
            read(packet, ReceivedSegment.parse(bytes, bulk ? null : signatures), onSpareCore));
      }
      for (Segment unpacked : WirePack.parse(packet.getPacksList())) {
        segments.add(read(packet, ReceivedSegment.of(unpacked, null), onSpareCore));
      }
    } catch (BadHistoryException e) {
      return () -> {
        host(link.peer()).subscription().unreadable(e);
        receive(link, packet, submission, segments, bulk);
      };
    }
    Runnable rest = () -> receive(link, packet, submission, segments, bulk);
    return () -> term.rounds().deferring(link.packetDueNanos(), rest);
  }

  private ReceivedSegment read(Packet packet, ReceivedSegment parsed, boolean onSpareCore) {
    ReceivedSegment segment =
        parsed.lagging(packet.getClockLagsMsOrDefault(parsed.segment().conversation(), 0));
    return onSpareCore
        ? segment.prepared(fetching, ledger.domain(), term.loop().wallMillis())
        : segment;
  }

  private void receive(
      Link link,
      Packet packet,
      @Nullable ReceivedSubmission submission,
      List<ReceivedSegment> segments,
      boolean bulk) {
    Tracing.taken(
        term.loop(),
        packet,
        Lists.transform(segments, ReceivedSegment::segment),
        link.peer(),
        link.packetArrivedNanos());
    Host host = host(link.peer());
    audiences.receive(link, packet);
    if (packet.getProvenTimeMs() != 0) {
      ledger.keyClock().prove(packet.getProvenTimeMs());
    }
    takeSigners(host, packet);
    if (junction == null) {
      hosting.receive(link, packet, submission);
    } else {
      boolean signed = submission != null && submission.isSigned();
      hosting.receive(link, junction.route(link, packet, signed), null);
    }
    for (ReceivedSegment segment : segments) {
      boolean ours = Names.isHostedBy(segment.segment().conversation(), ledger.domain());
      if (!ours || !recover(link, segment)) {
        host.subscription().segment(segment, bulk);
      }
    }
    host.subscription().receive(packet);
    if (packet.getHostWordsCount() + packet.getAnswersCount() > 0 || packet.hasReportAfter()) {
      hosting.hostWords.accept(link, packet);
    }
    if (packet.getRenewedHeadsCount() > 0) {
      host.heads().receive(packet.getRenewedHeadsList());
    }

    if (packet.getKeepsOrder()) {
      host.submitter().hostKeepsOrder();
    }
    packet.getReceiptsList().forEach(host.submitter()::receipt);
    for (Refusal refusal : packet.getRefusalsList()) {
      if (!host.submitter().refused(refusal)) {
        break;
      }
    }
    if (packet.hasReportAfter()) {
      // All that earlier connections brought is committed first, so the report leaves nothing out.
      String after = packet.getReportAfter();
      term.rounds()
          .add(Stored.write(List.of()), link.whileConnected(() -> publisher.report(link, after)));
    }
    recovery.receive(link, packet);
    if (junction != null && (recovery.isActive() || packet.getAnswersCount() > 0)) {
      junction.recover(link, packet);
    }
    fellows.heard(link, packet);
  }

  private boolean recover(Link link, ReceivedSegment segment) {
    return junction == null
        ? recovery.segment(link, segment)
        : junction.recover(link, segment.segment());
  }

  private boolean hasReportedToShards(String peer) {
    return junction != null && junction.hasRecoveredFrom(peer);
  }

  @Override
  public void met(Signer signer) {
    signerGate.log(signer);
    ledger.keyClock().prove(signer.issuedMillis());
    Host host = hosts.get(signer.domain());
    if (host != null) {
      host.checkKey();
    }
  }

  @Override
  public boolean exchangesEdits(Link link) {
    return ledger.isPeer(link.peer());
  }

  @Override
  public int gatherMillis(Link link) {
    return Math.max(
        gatherMillis.getAsInt(), junction == null ? 0 : junction.gatherMillis(link.peer()));
  }

  @Override
  public int level() {
    return DomainLevels.own(ledger.format());
  }

  @Override
  public boolean isReadyFor(Packet packet, boolean bulk, Runnable later) {
    return ledger
        .readAhead()
        .hasAll(
            () -> Need.ofFollower(packet),
            bulk ? ReadAhead.Haste.BULK : ReadAhead.Haste.LIVE,
            later);
  }

  @Override
  public boolean hasRoom(boolean bulk) {
    return term.rounds().hasRoom(bulk)
        && (junction == null || !recovery.isActive() || junction.hasRoomToRecover());
  }

  @Override
  public Health health() {
    Health.Builder health = Health.newBuilder().addAllUnreported(recovery.unreported());
    for (Host host : hosts.values()) {
      Link link = host.link();
      host.subscription().checkLink();
      if (link.isLost()) {
        health.addUnreachable(link.peer());
      } else if (host.subscription().isListing()) {
        health.addBehind(link.peer());
      }
      if (host.subscription().isConfirmed()) {
        health.addConfirmed(link.peer());
      }
      if (link.gatherMillis() > 0) {
        health.putGatherMs(link.peer(), link.gatherMillis());
      }
      if (host.subscription().isLacking()) {
        health.addLacking(link.peer());
      }
    }
    health.setPace(Long.highestOneBit((long) links.paced().bytesPerSecond()));
    return health.build();
  }

  boolean isConfirmed(String conversation) {
    Host host = hosts.get(Names.hostOf(conversation));
    return host != null && host.subscription().isConfirmed(conversation);
  }

  long target(String conversation) {
    Host host = hosts.get(Names.hostOf(conversation));
    return host == null ? 0 : host.subscription().target(conversation);
  }

  @Override
  public List<PeerStatus> statuses() {
    List<PeerStatus> peers = new ArrayList<>();
    hosts.values().forEach(host -> peers.add(status(host)));
    links.rejected().forEach((peer, reason) -> peers.add(PeerStatus.rejected(peer, reason)));
    return peers;
  }

  private PeerStatus status(Host host) {
    Link link = host.link();
    long outbox = host.submitter().waitingDeltas();
    Publisher.Progress feed =
        junction == null ? publisher.progress(link.peer()) : junction.progress(link.peer());
    return new PeerStatus(
        link.peer(),
        !link.isLost(),
        link.silentNanos() / MILLI,
        link.protocol(),
        link.roundTripNanos() / 1e6,
        link.lossRate(),
        link.relays(),
        outbox,
        host.subscription().missing(),
        feed.unsent(),
        feed.stopped(),
        outbox == 0 && host.subscription().isCaughtUp() && feed.caughtUp() && feed.stopped() == 0,
        link.lastError());
  }

  private void takeSigners(Host host, Packet packet) {
    Link link = host.link();
    int offered = Math.max(packet.getSignerInfosCount(), packet.getVouchingsCount());
    if (offered > 0 && link.grants(Math.min(offered, SignerGate.MOST_PER_PACKET))) {
      signerGate.receive(link.peer(), packet);
      host.subscription().signersArrived();
      host.renewal().check();
      recovery.signersArrived(link);
    }
  }

  /** Calls peers that are newly trusted, and forgets silent domains that we share nothing with. */
  private void sweep() {
    ledger.peers().stream().filter(ledger.keys().peers()::includes).forEach(this::host);
    List<String> awaited = recovery.unreported();
    for (Link link : List.copyOf(links.all())) {
      if (link.isAbandoned() && !ledger.isPeer(link.peer()) && !awaited.contains(link.peer())) {
        links.drop(link);
        Host host = hosts.remove(link.peer());
        if (host != null) {
          host.subscription().close();
        }
      }
    }
    term.loop().schedule(SWEEP_NANOS, this::sweep);
  }
}
