package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.schedule.Chores;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.platform.RelayPort;
import org.lattice.protocol.Packets;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.trust.Keyring;
import org.lattice.trust.Seals;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.Signer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a leader's links. Only packets that a trusted peer sealed for us get past it. */
public final class Links implements RelayPort.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);
  private static final int MOST_STRANGERS = 1024;
  private static final long GREETING_GAP_NANOS = 50 * MILLI;
  private static final long REPLY_NANOS = 150 * MILLI;

  private final String domain;
  private final Loop loop;
  private final RelayPort relay;
  private final Seals seals;
  private final Handler handler;
  private final Bulk bulk;
  private final Arrivals arrivals;
  private final Unopened unopened = new Unopened();
  private final Batcher flusher;
  private final Allowance logLines;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Map<String, Long> greetedNanos = new LruMap<>(MOST_STRANGERS);
  private final Map<String, String> rejected = new LruMap<>(MOST_STRANGERS);
  private List<Link> unflushed = new ArrayList<>();

  /** What happens on the links. */
  public interface Handler {
    void receive(Link link, Packet packet);

    /** A peer has shown trusted signer info. */
    void met(Signer signer);

    /** The peer can be reached again, and may have missed anything sent before. */
    void back(Link link);
  }

  public Links(Loop loop, RelayPort relay, Keyring keyring, Chores chores, Handler handler) {
    this.domain = keyring.own().domain();
    this.loop = loop;
    this.relay = relay;
    this.seals = new Seals(keyring, loop.random(), loop::wallMillis);
    this.handler = handler;
    this.bulk = new Bulk(loop, chores);
    this.arrivals = new Arrivals(loop, this::open);
    this.flusher = new Batcher(loop, 0, this::flush);
    this.logLines = new Allowance(1, 50, loop.nanos());
  }

  public Link to(String peer) {
    Link link = links.get(peer);
    if (link == null) {
      link = new Link(peer, this, loop);
      links.put(peer, link);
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

  /** Domains without a link whose frames were turned away, and why. */
  public Map<String, String> rejected() {
    return rejected;
  }

  public void drop(Link link) {
    links.remove(link.peer());
    link.close();
  }

  @Override
  public void receive(String from, byte[] frame) {
    arrivals.add(from, frame);
  }

  private void open(String from, byte[] frame) {
    Link known = links.get(from);
    if (known == null && (!Names.isDomain(from) || from.equals(domain))) {
      return;
    }
    switch (seals.open(from, frame)) {
      case Opened.Payload payload -> receive(to(from), payload);
      case Opened.Repeat repeat -> {
        if (known != null) {
          known.repeated(repeat.session(), repeat.sequence());
        }
      }
      case Opened.Met met -> {
        rejected.remove(from);
        handler.met(met.signer());
        if (met.wantsReply()) {
          sendTwice(from, seals.hello(false));
        }
        // A reply to a greeting that has been answered already is no reason to send all again.
        Long greeted = greetedNanos.get(from);
        Link link = to(from);
        link.heard(met.wantsReply() || greeted == null || !link.cameBackAfter(greeted));
        unopened.take(from).forEach(kept -> arrivals.add(from, kept.bytes()));
      }
      case Opened.Stranger _ -> {
        if (known != null && !known.reachable()) {
          unopened.keep(new Arrivals.Frame(from, frame, loop.nanos()));
        }
        // The reply to an earlier greeting may be on its way, or among the frames still unread.
        Long greeted = greetedNanos.get(from);
        if (greeted == null || readUpToNanos() - greeted >= REPLY_NANOS) {
          greet(from);
        }
      }
      case Opened.Rejected refusal -> {
        if (known != null) {
          known.blame(refusal.reason());
        } else if (!refusal.reason().equals(rejected.put(from, refusal.reason()))) {
          log(from, refusal.reason());
        }
      }
    }
  }

  @Override
  public void reconnected() {
    for (Link link : List.copyOf(links.values())) {
      greet(link.peer());
    }
  }

  public Bulk bulk() {
    return bulk;
  }

  long readUpToNanos() {
    return arrivals.readUpToNanos();
  }

  void back(Link link) {
    handler.back(link);
  }

  void flushSoon(Link link) {
    unflushed.add(link);
    flusher.request();
  }

  void greet(String peer) {
    Long last = greetedNanos.get(peer);
    if (last == null || loop.nanos() - last >= GREETING_GAP_NANOS) {
      greetedNanos.put(peer, loop.nanos());
      sendTwice(peer, seals.hello(true));
    }
  }

  byte @Nullable [] seal(String peer, Packet packet) {
    return seals.seal(peer, packet.toByteString());
  }

  void send(String peer, byte[] frame) {
    relay.send(peer, frame);
  }

  void log(String peer, String error) {
    if (logLines.take(1, loop.nanos())) {
      LOG.warn("{}: {}", peer, error);
    }
  }

  private void receive(Link link, Opened.Payload payload) {
    Packet packet;
    try {
      packet = Packet.parseFrom(payload.bytes());
    } catch (InvalidProtocolBufferException e) {
      link.blame("sent a packet that cannot be read");
      return;
    }
    if (packet.getProtocol() != Protocols.FEDERATION) {
      link.blame("speaks protocol " + packet.getProtocol() + ", not " + Protocols.FEDERATION);
      return;
    }
    if (Packets.isOversized(packet)) {
      link.blame("sent an oversized packet");
      return;
    }
    link.received(payload.session(), payload.sequence(), packet);
    handler.receive(link, packet);
  }

  private void sendTwice(String peer, byte[] frame) {
    relay.send(peer, frame);
    relay.send(peer, frame);
  }

  private void flush() {
    List<Link> due = unflushed;
    unflushed = new ArrayList<>();
    due.forEach(Link::flush);
  }
}
