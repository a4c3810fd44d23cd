package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.domain.link.ReceivedPackets.Wait;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Loop;
import org.lattice.platform.RelayPort;
import org.lattice.platform.meter.Probe;
import org.lattice.protocol.Packets;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.FederationProto.Envelope;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.Signer;

/**
 * The way to one peer. It is <i>connected</i> or <i>absent</i>.
 *
 * <p>While it is connected, every packet arrives once. A connection ends when either side has a new
 * leader or falls silent, and its users then start again from what the ledger holds. An absent link
 * drops what it is given, and only probes.
 */
public final class Link implements PeerChannel {
  private static final int OFFERS_PER_SECOND = 20;

  /** The rest of a frame is for its header and its seal. */
  private static final int MOST_PACKET_BYTES = RelayPort.MAX_FRAME_BYTES - (64 << 10);

  private static final int TIMED_BYTES = 2 << 10;
  private static final long JUST_BACK_NANOS = 5 * Nanos.SECOND;

  private final String peer;
  private final Links links;
  private final Loop loop;
  private final Handshake handshake;
  private final Delays delays;
  private final Patience patience;
  private final Routes routes;
  private final LinkPace pace;
  private final PacedSender.Queue urgentSources;
  private final PacedSender.Queue bulkSources;
  private final IncomingPackets incoming;
  private final Prober prober;
  private final Allowance favours;
  private final Allowance offers;

  private @Nullable PeerConnection connection;
  private Packet.@Nullable Builder next;
  private boolean flushRequested;
  private boolean blocked;
  private long session;
  private @Nullable Signer keyInUse;
  private int gatherMillis;
  private int level = Levels.FIRST;

  /** This domain's, when the connection began. */
  private int ownLevel;

  private boolean timesNextFrame;

  private long connectedNanos;
  private long silentSinceNanos;

  /** When any frame last came, even one of no connection. */
  private long calledNanos;

  /** Without a confirmed connection, the peer counts as lost from this time on. */
  private long lostNanos;

  /** Whether the peer has shown that it hears this end. An offer alone does not. */
  private boolean confirmed;

  private int protocol = Protocols.FEDERATION;
  private String lastError = "";

  /** Why a frame was last turned away unread. A new connection shows that to be over. */
  private String rejection = "";

  Link(String peer, Links links, Loop loop) {
    this.peer = peer;
    this.links = links;
    this.loop = loop;
    long now = loop.nanos();
    this.handshake = new Handshake(loop.random());
    this.delays = new Delays(links.lateness(), links.relays().size());
    this.patience = new Patience(delays);
    this.routes = new Routes(peer, links.relays(), now);
    this.pace = new LinkPace(links.paced().pacer(), now);
    this.incoming = new IncomingPackets(this, links.inbound(), links.handler());
    this.urgentSources = new PacedSender.Queue(this, pace.own(), Traffic.URGENT);
    this.bulkSources = new PacedSender.Queue(this, pace.own(), Traffic.BULK);
    this.prober = new Prober(loop, this, links);
    this.favours = Favours.forPeer(now);
    this.offers = new Allowance(OFFERS_PER_SECOND, OFFERS_PER_SECOND / 4.0, now);
    this.silentSinceNanos = now;
    this.calledNanos = now;
    this.lostNanos = now + PeerConnection.ABSENT_AFTER_NANOS;

    prober.start();
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public boolean isConnected() {
    return connection != null;
  }

  @Override
  public boolean isLost() {
    return (connection != null && confirmed)
        ? connection.isStalled()
        : loop.nanos() - lostNanos >= 0;
  }

  /** Whether it is absent, and the peer is not in the middle of a slow handshake either. */
  public boolean isAbandoned() {
    return connection == null && loop.nanos() - calledNanos >= 2 * Prober.LONGEST_GAP_NANOS;
  }

  /** The newest of the peer's keys that is known and valid. */
  public @Nullable Signer peerKey() {
    return links.keyOf(peer);
  }

  @Override
  public ByteString peerKeyInfo() {
    Signer key = peerKey();
    return key == null ? ByteString.EMPTY : key.info();
  }

  @Override
  public @Nullable Signer keyInUse() {
    return keyInUse;
  }

  /** For how long the peer has not been heard. */
  public long silentNanos() {
    return loop.nanos() - (connection == null ? silentSinceNanos : connection.heardNanos());
  }

  @Override
  public long heardBeforeNanos() {
    return silentSinceNanos;
  }

  @Override
  public long connectedNanos() {
    return connection == null ? 0 : loop.nanos() - connectedNanos;
  }

  /** The version of the federation protocol that the peer last spoke. */
  public int protocol() {
    return protocol;
  }

  @Override
  public int gatherMillis() {
    return gatherMillis;
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public long roundTripNanos() {
    return delays.roundTripNanos();
  }

  @Override
  public long timeoutNanos() {
    return delays.timeoutNanos();
  }

  /** How long an acknowledgement has lately taken, if that was far more than a round trip. */
  public long slowestNanos() {
    return patience.slowestNanos();
  }

  /** Those that reach the peer, by their places in the node's list. */
  public List<Integer> relays() {
    return connection == null || isLost() ? List.of() : routes.reaching();
  }

  public double lossRate() {
    return connection == null ? 0 : connection.lossRate();
  }

  public String lastError() {
    return lastError;
  }

  void reject(String reason) {
    rejection = reason;
    blame(reason);
  }

  @Override
  public void blame(String error) {
    if (!error.equals(lastError)) {
      links.log(peer, error);
    }
    lastError = error;
  }

  @Override
  public boolean grants(int count) {
    return favours.take(count, loop.nanos());
  }

  /** Whether the peer has granted credit for such a packet. If not, the handler hears when. */
  public boolean hasRoom(Traffic traffic) {
    return hasRoom(traffic, 0);
  }

  @Override
  public boolean hasLiveRoom(int pendingBytes) {
    return hasRoom(Traffic.LIVE, pendingBytes);
  }

  /** Whether the peer has lately said that live packets alone fill the way to it. */
  public boolean isFull() {
    return connection != null && connection.isFull();
  }

  /** What is left of the peer's grant. */
  public long creditBytes(Traffic traffic) {
    return connection == null ? 0 : connection.creditBytes(traffic);
  }

  /** As {@link #hasRoom(Traffic)}, after some bytes that are about to be sent. */
  public boolean hasRoom(Traffic traffic, int pendingBytes) {
    boolean room = connection != null && connection.hasRoom(traffic, pendingBytes);
    if (!room && !blocked && connection != null) {
      blocked = true;
      links.meters().creditWaits().add(1);
    }
    return room;
  }

  @Override
  public Packet.Builder out() {
    if (!flushRequested) {
      flushRequested = true;
      links.flushSoon(this);
    }
    return next();
  }

  /** The next live packet, for what can wait until one goes anyway, or for half a second. */
  public Packet.Builder later() {
    if (connection != null) {
      connection.sendLazily();
    }
    return next();
  }

  @Override
  public void flush() {
    Packet.Builder builder = next;
    next = null;
    flushRequested = false;
    if (builder == null || connection == null) {
      return;
    }
    links.handler().sending(this, builder);
    Packet packet = builder.build();
    if (restartsFor(packet.getSerializedSize())) {
      return;
    }
    Tracing.mark(loop, Probe.LEFT, packet, peer);
    if (Packets.holdsOnlyCursors(packet)) {
      connection.sendUnnumbered(packet.toByteString());
    } else {
      connection.send(
          packet.toByteString(),
          Traffic.LIVE,
          connection.copies(packet.getSerializedSize()),
          false);
      pace.sentLive(packet.getSerializedSize(), loop.nanos());
      restartIfOverfull();
    }
  }

  @Override
  public void addSource(PacedSender.Source source, Traffic traffic) {
    if (connection != null) {
      links.paced().add(traffic == Traffic.BULK ? bulkSources : urgentSources, source);
    }
  }

  @Override
  public void sendPaced(Packet.Builder builder, Traffic traffic, boolean last) {
    if (connection == null) {
      return;
    }
    links.handler().sending(this, builder);
    Tracing.mark(loop, Probe.LEFT, builder, peer);
    ByteString packet = builder.build().toByteString();
    if (restartsFor(packet.size())) {
      return;
    }
    long now = loop.nanos();
    boolean streams =
        traffic == Traffic.BULK || pace.continuesStream(packet.size(), roundTripNanos(), now);
    int copies = last && !streams ? connection.copies(packet.size()) : 0;
    long bytes = (long) packet.size() * Math.max(1, copies);
    boolean report = pace.sent(bytes, roundTripNanos(), now);
    if (traffic == Traffic.BULK) {
      pace.giveWay(builder.getPacksCount() > 0 ? bytes : 0, now);
    }
    if (report) {
      // A large frame takes time to cross a link even when nothing is ahead of it. An empty one
      // just before it meets only the queue that earlier ones have left.
      timesNextFrame = true;
      if (packet.size() > TIMED_BYTES
          || (routes.hasChoice() && PeerConnection.isSpread(packet, traffic, copies))) {
        connection.sendUnnumbered(ByteString.EMPTY);
      }
    }
    connection.send(packet, traffic, copies, report);
  }

  /** A packet that fits no frame must get no number, since all later ones would wait for it. */
  private boolean restartsFor(int packetBytes) {
    if (packetBytes <= MOST_PACKET_BYTES) {
      return false;
    }
    restart();
    loop.survive(
        new IllegalArgumentException(
            "dropped a packet of %d bytes for %s".formatted(packetBytes, peer)));
    return true;
  }

  @Override
  public long packetNumber() {
    return incoming.handling();
  }

  /** When the packet that is being handled will be as old as the slowest are on arrival. */
  public long packetDueNanos() {
    return incoming.handlingTimes().dueNanos();
  }

  /** When the frame of the packet that is being handled was opened. */
  public long packetArrivedNanos() {
    return incoming.handlingTimes().arrivedNanos();
  }

  @Override
  public void afterEarlierPackets(Runnable task) {
    whenHandled(Wait.ALL, task);
  }

  @Override
  public void afterEarlierUrgentPackets(Runnable task) {
    whenHandled(Wait.ALL_BUT_BULK, task);
  }

  /** As {@link #afterEarlierPackets}, for news that may be skipped if a later packet has more. */
  public void afterEarlierPacketsUnlessReplaced(Runnable task) {
    whenHandled(Wait.ALL_UNLESS_REPLACED, task);
  }

  private void whenHandled(Wait wait, Runnable task) {
    if (connection != null) {
      connection.whenHandled(incoming.handling(), wait, task);
    }
  }

  @Override
  public Runnable whileConnected(Runnable task) {
    PeerConnection present = connection;
    return () -> {
      if (present != null && !present.isClosed()) {
        var _ = attempt(task);
      }
    };
  }

  /** Runs work for this peer. If it throws, the connection ends. */
  boolean attempt(Runnable work) {
    boolean done = loop.attempt(work);
    if (!done) {
      // Both ends start again from their ledgers, so whatever it brought comes again.
      blame("sent a packet that this server failed on");
      restart();
    }
    return done;
  }

  @Override
  public void wantConnection() {
    if (connection == null) {
      prober.hurry();
    }
  }

  /** As {@link #wantConnection}, for someone who has just opened a conversation. */
  public void wantConnectionNow() {
    if (connection == null) {
      prober.hurryForPerson();
    }
  }

  @Override
  public void restart() {
    if (connection != null) {
      disconnect(loop.nanos());
    }
  }

  void receive(Opened.Payload frame, Envelope envelope, int relay) {
    keyInUse = frame.sender();
    calledNanos = loop.nanos();
    protocol = envelope.getProtocol();
    if (protocol != Protocols.FEDERATION) {
      blame(
          "speaks federation protocol %d, not %d: edits are held until both run one release"
              .formatted(protocol, Protocols.FEDERATION));
      restart();
      return;
    }
    Header header = envelope.getHeader();
    if (header.getTraffic() == Traffic.UNRECOGNIZED) {
      blame("sent a frame of an unknown kind");
      return;
    }
    boolean isOffer = header.getClockMs() == 0;
    if (isLost() && header.getFrom() != 0) {
      handshake.reconsider(header.getFrom(), header.getTo(), isOffer);
    }
    switch (handshake.judge(header.getFrom(), header.getTo())) {
      case LATE -> {
        // Each end may hold a connection that the other has replaced.
        if (isLost() && header.getFrom() != 0 && !isOffer) {
          offer(header.getFrom());
        }
      }
      case UNKNOWN -> offer(header.getFrom());
      case NEW -> {
        session = frame.session();
        connect(header, frame.sequence(), envelope.getPacket(), relay);
      }
      case CURRENT -> accept(header, frame.sequence(), envelope.getPacket(), relay);
    }
  }

  void repeated(long fromSession, long sequence, int relay) {
    if (connection != null && fromSession == session) {
      connection.repeated(sequence);
      routes.repeated(relay, sequence, loop.nanos());
    }
  }

  /** Frames may have been lost, or the peer has shown a key that lets it be sent some. */
  void check() {
    if (connection == null) {
      offer(0);
    } else if (offers.take(1, loop.nanos())) {
      routes.tryAll(loop.nanos());
      connection.probe();
    }
  }

  void close() {
    endConnection();
    prober.stop();
  }

  private Packet.Builder next() {
    if (next == null) {
      next = Packet.newBuilder();
    }
    return next;
  }

  private void connect(Header header, long sequence, ByteString packet, int relay) {
    silentSinceNanos = loop.nanos() - silentNanos();
    endConnection();
    prober.stop();
    delays.newSession(loop.nanos());
    routes.newSession(loop.nanos());
    connection =
        new PeerConnection(
            loop, delays, patience, routes, links.windows(), links.meters().resent(), new Wire());
    connectedNanos = loop.nanos();
    level = Levels.ofField(header.getLevel());
    ownLevel = links.handler().level();
    links.meters().connections().add(1);
    if (lastError.equals(rejection) || lastError.startsWith("speaks federation protocol")) {
      lastError = "";
    }
    links.handler().connected(this);
    accept(header, sequence, packet, relay);
  }

  private void accept(Header header, long sequence, ByteString packet, int relay) {
    PeerConnection current = connection;
    if (current == null) {
      return;
    }
    if (level != Levels.ofField(header.getLevel()) || ownLevel != links.handler().level()) {
      restart(); // What either end has asked for, and been told, depends on them.
      return;
    }
    confirmed |= header.getTo() != 0;
    LinkMeters meters = links.meters();
    (packet.isEmpty()
            ? meters.bareFrames()
            : header.getCopies() > 0 ? meters.liveFrames() : meters.otherFrames())
        .add(1);
    long pacedBefore = current.pacedArrived();
    boolean fresh = current.receive(header, sequence, packet, relay);
    meters.loneFrames().add(header.getCopies() == 1 ? 1 : 0);
    meters.lateness().record(delays.aboveLeastNanos());
    links.handler().clock(this, header.getClockMs());
    gatherMillis = Math.clamp(header.getGatherMs(), 0, Protocols.LONGEST_GATHER_MILLIS);
    pace.delivered(current.pacedArrived() - pacedBefore, loop.nanos());
    if (header.hasQueueUs()) {
      long queueNanos = Integer.toUnsignedLong(header.getQueueUs()) * Nanos.MICRO;
      pace.reported(links.lateness().without(queueNanos), roundTripNanos(), loop.nanos());
    }
    if (blocked) {
      blocked = false;
      links.paced().resume(urgentSources);
      links.paced().resume(bulkSources);
      links.handler().granted(this);
    }
    long number = header.getNumber();
    Traffic traffic =
        header.getTraffic() == Traffic.LIVE && isJustBack() ? Traffic.URGENT : header.getTraffic();
    if (fresh && (number != 0 || !packet.isEmpty())) {
      long now = loop.nanos();
      long slack =
          traffic == Traffic.LIVE ? links.slowTransit().slackNanos(delays.transitNanos(), now) : 0;
      incoming.add(
          current,
          header,
          packet,
          traffic,
          new IncomingPackets.Times(links.frameOpenedNanos(), now + slack));
    }
  }

  /** Such a peer's live packets are mostly catching up, and a hundred may return together. */
  boolean isJustBack() {
    return connectedNanos() < JUST_BACK_NANOS
        && connectedNanos - silentSinceNanos >= PeerConnection.ABSENT_AFTER_NANOS;
  }

  void restartIfOverfull() {
    if (connection != null && connection.isOverfull()) {
      blame("leaves too much unacknowledged");
      restart();
    }
  }

  private void disconnect(long sinceNanos) {
    endConnection();
    handshake.disconnect();
    silentSinceNanos = sinceNanos;

    prober.start();
  }

  private void endConnection() {
    next = null;
    if (connection != null) {
      if (confirmed) {
        lostNanos = loop.nanos() + (connection.isStalled() ? 0 : patience.usualNanos());
      }
      confirmed = false;
      connection.close();
      connection = null;
      gatherMillis = 0;
      links.paced().clear(urgentSources);
      links.paced().clear(bulkSources);
      links.handler().disconnected(this);
    }
  }

  private void offer(int to) {
    if (offers.take(1, loop.nanos())) {
      Header.Builder header = Header.newBuilder().setFrom(handshake.offer()).setTo(to);
      header
          .addAllCredits(Collections.nCopies(Credit.KINDS, (long) Credit.FIRST_BYTES))
          .setWantedCopies(2);
      routes.sendByAll(seal(header, ByteString.EMPTY), 2);
    }
  }

  private RelayPort.Draft seal(Header.Builder header, ByteString packet) {
    delays.stamp(header, loop.nanos());
    header.setLevel(Levels.toField(links.handler().level()));
    Envelope.Builder envelope =
        Envelope.newBuilder().setProtocol(Protocols.FEDERATION).setHeader(header).setPacket(packet);
    return links.seal(peer, envelope.build());
  }

  private void send(RelayPort.Draft frame, int times, boolean spread) {
    routes.send(frame, Math.min(times, 2), spread, loop.nanos());
    // Both still arrive before a repair would, which begins only when the burst is over.
    if (times >= 3) {
      loop.schedule(roundTripNanos() / 2, () -> routes.send(frame, 1, false, loop.nanos()));
    }
    if (times >= 4) {
      loop.schedule(roundTripNanos() * 5 / 4, () -> routes.send(frame, 1, false, loop.nanos()));
    }
  }

  private final class Wire implements PeerConnection.Owner {
    private final Signer firstKey = links.ownKey();

    @Override
    public void transmit(Header.Builder header, ByteString packet, int times, boolean spread) {
      if (connection != null) {
        int gather = links.handler().gatherMillis(Link.this);
        connection.stamp(header, Links.dropsCopies(gather));
        header
            .setFrom(handshake.own())
            .setTo(handshake.peer())
            .setGatherMs(gather)
            .setWantsReport(timesNextFrame);
        timesNextFrame = false;
        header.setClockMs(loop.wallMillis());
        // A timed frame must meet the queue that paced ones leave.
        send(seal(header, packet), times, spread && !header.getWantsReport());
      }
    }

    @Override
    public void acknowledge() {
      if (next != null) {
        flush();
      } else if (connection != null) {
        connection.sendUnnumbered(ByteString.EMPTY);
      }
    }

    @Override
    public boolean hasNewKey() {
      return !firstKey.equals(links.ownKey());
    }

    @Override
    public void silent(long sinceNanos) {
      disconnect(sinceNanos);
    }
  }
}
