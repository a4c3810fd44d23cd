package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Maps;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Senders;
import org.lattice.platform.Worker;
import org.lattice.protocol.proto.FederationProto.Envelope;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.trust.Keyring;
import org.lattice.trust.Seals;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.Signer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a leader's links. Only packets that a trusted peer sealed for us get past it. */
public final class Links implements PeerChannels {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);

  /** A node that asks for this much gathering would rather have a repair than a second copy. */
  private static final int ONE_COPY_FROM_MILLIS = 300;

  private static final Parser<Envelope> ENVELOPES =
      DiscardUnknownFieldsParser.wrap(Envelope.parser());

  /** The credit that a node lends to its busier peers. */
  public static final long LENT_BYTES = Windows.LENT_BYTES;

  private static final int PROBES_PER_SECOND = 200;
  private static final int MOST_STRANGERS = 1024;
  private static final int MOST_WAITING_HELLOS = 4096;
  private static final int LONGEST_HELLO_BYTES = 16 << 10;
  private static final long GREETING_GAP_NANOS = 50 * MILLI;

  /** A domain that has something for us tries at least three times as often. */
  private static final long REJECTED_NANOS = 90 * SECOND;

  private final String domain;
  private final Loop loop;
  private final BackgroundWork hellos;
  private final List<RelayPort> relays;
  private final Keyring keyring;
  private final Seals seals;
  private final Handler handler;
  private final PacedSender paced;
  private final PacketQueue inbound;
  private final LinkMeters meters;
  private final LoopLateness lateness;
  private final SlowTransit slowTransit;
  private final Batcher flusher;
  private final Allowance logLines;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Windows windows;
  private final Map<String, Long> greetedNanos = new LruMap<>(MOST_STRANGERS);
  private final Map<String, Rejection> rejected = new LruMap<>(MOST_STRANGERS);
  private final List<Arrivals> claims = new ArrayList<>();
  private List<Link> unflushed = new ArrayList<>();
  private long frameOpenedNanos;
  private int waitingHellos;

  private record Rejection(String reason, long nanos) {}

  /** What happens on the links, and what they need to know of the node. */
  public interface Handler extends PacketQueue.Log {
    /** A connection has begun. The peer knows nothing that was sent before it. */
    void connected(Link link);

    void disconnected(Link link);

    /**
     * Does what needs no state, on any thread, and returns the rest, for the loop.
     *
     * @param bulk if nobody waits for the packet
     * @param onSpareCore if it costs the loop nothing, so that even what is optional should be done
     */
    Runnable read(Link link, Packet packet, boolean bulk, boolean onSpareCore);

    /** The peer's wall clock, before any packet that came with it. */
    void clock(Link link, long wallMillis);

    /** The packet is about to leave. */
    default void sending(Link link, Packet.Builder packet) {}

    /** A link that had no credit may have some. */
    void granted(Link link);

    /** A peer has shown trusted signer info. */
    void met(Signer signer);

    /** Whether either end hosts something for the other. */
    boolean exchangesEdits(Link link);

    /** For how long that peer should gather changes. */
    int gatherMillis(Link link);

    /** The highest rule level that this domain can follow. */
    int level();
  }

  public Links(
      Loop loop,
      List<RelayPort> relays,
      Keyring keyring,
      List<Worker> spareCores,
      Commons.Stake credit,
      Handler handler) {
    this.windows = new Windows(links::size, credit);
    this.domain = keyring.own().domain();
    this.loop = loop;
    this.hellos = BackgroundWork.awaited(loop);
    this.relays = relays;
    this.keyring = keyring;
    this.seals = new Seals(keyring, loop.random(), loop::wallMillis);
    this.handler = handler;
    this.meters = LinkMeters.of(loop.meters());
    this.lateness = new LoopLateness(loop);
    this.slowTransit = new SlowTransit(loop.nanos());
    this.paced = new PacedSender(loop, BackgroundWork.owed(loop));
    this.inbound = new PacketQueue(loop, BackgroundWork.owed(loop), spareCores, handler);
    this.flusher = new Batcher(loop, 0, this::flush);
    this.logLines = new Allowance(1, 50, loop.nanos());
  }

  @Override
  public Link to(String peer) {
    Link link = links.get(peer);
    if (link == null) {
      link = new Link(peer, this, loop);
      links.put(peer, link);
      rejected.remove(peer);
      paced.countPeers(links.size());
    }
    return link;
  }

  /** Lets a peer's frames be opened before its hello arrives. Its key is still judged then. */
  public void learn(Signer signer) {
    seals.learn(signer);
  }

  public Collection<Link> all() {
    return links.values();
  }

  /** Domains without a link whose frames were lately turned away, and why. */
  public Map<String, String> rejected() {
    rejected.values().removeIf(last -> loop.nanos() - last.nanos() > REJECTED_NANOS);
    return Maps.transformValues(rejected, Rejection::reason);
  }

  public void drop(Link link) {
    links.remove(link.peer());
    link.close();
  }

  public PacedSender paced() {
    return paced;
  }

  @Override
  public boolean isThin() {
    return paced.isThin();
  }

  @Override
  public boolean hasPacedRoom() {
    return paced.hasRoom();
  }

  public PacketQueue inbound() {
    return inbound;
  }

  /** Asks each relay for those peers' frames. */
  public void claim(Senders peers, long term) {
    for (int relay = 0; relay < relays.size(); relay++) {
      claims.add(new Arrivals(relay));
      relays.get(relay).claim(peers, term, claims.getLast());
    }
  }

  public void release() {
    claims.forEach(claim -> relays.get(claim.relay).release(claim));
  }

  List<RelayPort> relays() {
    return relays;
  }

  /** On any thread. Returns the rest, for the loop. */
  private Runnable receive(int relay, String from, byte[] frame) {
    if (!Seals.isHello(frame)) {
      return open(relay, from, frame);
    }
    return () -> {
      if (waitingHellos < MOST_WAITING_HELLOS && frame.length <= LONGEST_HELLO_BYTES) {
        // A new key takes milliseconds to check, and hundreds may come at once.
        waitingHellos++;
        hellos.add(
            () -> {
              waitingHellos--;
              open(relay, from, frame).run();
              return false;
            });
      }
    };
  }

  /**
   * When a relay restarts, every domain does this at once, and the members of one conversation all
   * have links with each other. So only those that carry edits are called, and as briefly as can
   * be.
   */
  private void reconnected(int relay) {
    for (Link link : List.copyOf(links.values())) {
      // A link that another relay has kept up finds this one again by itself.
      if (link.relays().stream().allMatch(other -> other == relay)
          && handler.exchangesEdits(link)) {
        if (!link.isConnected()) {
          greet(link.peer());
        }
        link.check();
      }
    }
  }

  /** Of the frame that is being received, which may have waited for the loop since. */
  long frameOpenedNanos() {
    return frameOpenedNanos;
  }

  LinkMeters meters() {
    return meters;
  }

  SlowTransit slowTransit() {
    return slowTransit;
  }

  LoopLateness lateness() {
    return lateness;
  }

  Handler handler() {
    return handler;
  }

  static boolean dropsCopies(int gatherMillis) {
    return gatherMillis >= ONE_COPY_FROM_MILLIS;
  }

  /** When hundreds of peers are away, probing each at its own pace would flood the relay. */
  long probeGapNanos() {
    return links.size() * SECOND / PROBES_PER_SECOND;
  }

  Windows windows() {
    return windows;
  }

  void flushSoon(Link link) {
    unflushed.add(link);
    flusher.request();
  }

  void greet(String peer) {
    Long last = greetedNanos.get(peer);
    if (!keyring.blocked(peer) && (last == null || loop.nanos() - last >= GREETING_GAP_NANOS)) {
      greetedNanos.put(peer, loop.nanos());
      byte[] hello = seals.hello(true);
      relays.forEach(relay -> sendTwice(relay, peer, hello));
    }
  }

  Signer ownKey() {
    return keyring.own();
  }

  @Nullable Signer keyOf(String peer) {
    return seals.keyOf(peer);
  }

  /** It is sealed when it is first sent, and dropped if no key of the peer's is known then. */
  RelayPort.Draft seal(String peer, Envelope envelope) {
    return new Sealed(seals, peer, envelope);
  }

  void log(String peer, String error) {
    if (logLines.take(1, loop.nanos())) {
      LOG.warn("{}: {}", peer, error);
    }
  }

  /** On any thread. Returns the rest, for the loop. */
  private Runnable open(int relay, String from, byte[] frame) {
    if (from.equals(domain) || !Names.isDomain(from)) {
      return () -> {};
    }
    return switch (seals.open(from, frame)) {
      case Opened.Payload payload -> read(relay, from, payload);
      case Opened.Repeat(long session, long sequence) ->
          () -> repeated(relay, from, session, sequence);
      case Opened.Met met -> () -> met(relay, from, met);
      case Opened.Stranger _ -> () -> greet(from);
      case Opened.Rejected(String reason) -> () -> reject(from, reason);
    };
  }

  /** On any thread. */
  private Runnable read(int relay, String from, Opened.Payload payload) {
    try {
      CodedInputStream in = payload.bytes().newCodedInput();
      in.enableAliasing(true);
      Envelope envelope = ENVELOPES.parseFrom(in);
      long openedNanos = loop.nanos();
      return () -> {
        frameOpenedNanos = openedNanos;
        to(from).receive(payload, envelope, relay);
      };
    } catch (IOException e) {
      return () -> to(from).blame("sent a frame that cannot be read");
    }
  }

  private void repeated(int relay, String from, long session, long sequence) {
    meters.copies().add(1);
    Link known = links.get(from);
    if (known != null) {
      known.repeated(session, sequence, relay);
    }
  }

  private void met(int relay, String from, Opened.Met met) {
    handler.met(met.signer());
    if (met.wantsReply()) {
      sendTwice(relays.get(relay), from, seals.hello(false));
    }
    to(from).check();
  }

  private void reject(String from, String reason) {
    Link known = links.get(from);
    if (known != null) {
      known.reject(reason);
      return;
    }
    Rejection last = rejected.put(from, new Rejection(reason, loop.nanos()));
    if (last == null || !last.reason().equals(reason)) {
      log(from, reason);
    }
  }

  private static void sendTwice(RelayPort relay, String peer, byte[] frame) {
    relay.send(peer, frame);
    relay.send(peer, frame);
  }

  private void flush() {
    List<Link> due = unflushed;
    unflushed = new ArrayList<>();
    due.forEach(Link::flush);
  }

  /** What one relay brings. */
  private final class Arrivals implements RelayPort.Receiver {
    private final int relay;

    Arrivals(int relay) {
      this.relay = relay;
    }

    @Override
    public Runnable receive(String from, byte[] frame) {
      return Links.this.receive(relay, from, frame);
    }

    @Override
    public void reconnected() {
      Links.this.reconnected(relay);
    }
  }
}
