package org.lattice.domain.inner;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Hello;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Alarm;
import org.lattice.platform.Senders;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * A home's end of the inner links. When the sessions change, and again cover every hosted key, each
 * peer's connection carries on with the new ones. One that cannot starts again, and so repeats all
 * that a new leader has to know.
 */
public final class Junction {
  /** Longer than a failover. Peers then learn that some conversations' host is not answering. */
  private static final long ABSENCE_NANOS = 2 * SECOND;

  /** A leader that has received what came this long after a submission has probably saved it. */
  private static final long SAVING_NANOS = 300 * MILLI;

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final Timekeeper time;
  private final Links links;
  private final Neighbours neighbours;
  private final IntSupplier ownGatherMillis;
  private final Consumer<String> meet;
  private final Alarm restart;
  private final long feed;

  /** A late hello may offer it a session that the leader before it, at this address, has taken. */
  private final long identity;

  /** By their first keys. They do not overlap. */
  private final TreeMap<Long, HostedShard> sessions = new TreeMap<>();

  private final Map<Long, HostedShard> shards = sessions.tailMap(ShardKey.FIRST_HOSTED);

  /** Empty unless there are several, and then this one is among them. */
  private final Map<Long, HostedShard> homes = sessions.headMap(ShardKey.FIRST_HOSTED);

  /** By address, those that have been sent a first batch, and have yet to answer it. */
  private final Map<Integer, HostedShard> welcomed = new HashMap<>();

  private final Map<Long, Crossing> byNumber = new LinkedHashMap<>();
  private final Map<String, Crossing> byPeer = new HashMap<>();
  private final Set<String> loggedMembers = new HashSet<>();
  private final Requests.Kept kept;

  private long termNumber;
  private long connections;
  private boolean recovered;

  /**
   * While some keys have been without a session for a short time, the time before which all had
   * reached them.
   */
  private @Nullable Long lostNanos;

  /** {@code meet} opens the link to a member, unless there is one. */
  public Junction(
      LeaderTerm term,
      SignerGate signerGate,
      Timekeeper time,
      Links links,
      Neighbours neighbours,
      IntSupplier ownGatherMillis,
      Consumer<String> meet) {
    this.term = term;
    this.kept = new Requests.Kept(term);
    this.signerGate = signerGate;
    this.time = time;
    this.links = links;
    this.neighbours = neighbours;
    this.ownGatherMillis = ownGatherMillis;
    this.meet = meet;
    this.feed = AccountFeed.name(term.ledger().store());
    this.identity = term.loop().nanos();
    this.restart = new Alarm(term.loop(), this::restartAll);
  }

  public void start(long leadersTerm, Arrivals arrivals) {
    termNumber = leadersTerm;
    arrivals.forHome = this::receive;
    byte[] call = Inner.newBuilder().setCall(true).build().toByteArray();
    neighbours.map().shards().stream()
        .flatMap(shard -> shard.addresses().stream())
        .forEach(address -> neighbours.inner().send(address, call));
    lostNanos = term.loop().nanos();
    restart.within(ABSENCE_NANOS);
    tick();
  }

  public void connected(Link link) {
    Crossing crossing =
        new Crossing(
            ++connections,
            term.loop(),
            kept,
            link,
            links.paced(),
            List.copyOf(shards.values()),
            epoch());
    crossing.awaitsShards = lostNanos != null;
    byNumber.put(crossing.number, crossing);
    byPeer.put(link.peer(), crossing);
    crossing.open(term.loop().nanos());
    homes.values().forEach(crossing::addHome);
  }

  public void disconnected(Link link) {
    Crossing crossing = byPeer.remove(link.peer());
    if (crossing != null) {
      byNumber.remove(crossing.number);
      crossing.close();
    }
  }

  public void granted(Link link) {
    Crossing crossing = byPeer.get(link.peer());
    if (crossing != null) {
      crossing.granted();
    }
  }

  public void clock(long wallMillis) {
    sessions.values().forEach(shard -> shard.clockMillis = wallMillis);
  }

  /**
   * Passes on what a packet asks about hosted conversations, and returns the rest.
   *
   * @param signed whether its submission's signature has been found to hold
   */
  public Packet route(Link link, Packet packet, boolean signed) {
    Crossing crossing = byPeer.get(link.peer());
    if (crossing == null) {
      return Packet.getDefaultInstance();
    }
    Routing routing = new Routing(term.ledger(), signerGate, link, crossing.legs());
    crossing.requests.add(packet, term.ledger().domain());
    Packet rest = routing.divide(packet);
    crossing.receive(packet, routing);
    if (!term.ledger().keys().peers().equals(Senders.ALL)) {
      crossing.errands.divide(packet, routing);
    }
    routing.send(signed);
    return rest;
  }

  /** Passes on history that a follower gives back. Returns false if none was asked for. */
  public boolean recover(Link link, Segment segment) {
    Crossing crossing = byPeer.get(link.peer());
    return crossing != null && crossing.testimony.segment(segment);
  }

  /** The rest of such a packet, after its segments. */
  public void recover(Link link, Packet packet) {
    Crossing crossing = byPeer.get(link.peer());
    if (crossing != null) {
      crossing.testimony.receive(packet);
    }
  }

  /** Whether every hosted shard has all that the peer holds. */
  public boolean hasRecoveredFrom(String peer) {
    return epoch() != null
        && shards.values().stream().allMatch(shard -> shard.hasRecoveredFrom(peer));
  }

  public boolean hasRoomToRecover() {
    return shards.values().stream().allMatch(HostedShard::hasRoomToRecover);
  }

  /**
   * What the hosted shards ask for, each as far as the peer's edits go to it. A peer cannot tell
   * them apart, so the most of them would let one slow shard delay everybody's typing.
   */
  public int gatherMillis(String peer) {
    Crossing crossing = byPeer.get(peer);
    double millis = 0;
    for (Leg leg : crossing == null ? List.<Leg>of() : crossing.legs()) {
      millis += leg.submitted * leg.shard.gatherMillis;
    }
    return (int) Math.min(millis, Protocols.LONGEST_GATHER_MILLIS);
  }

  public Publisher.Progress progress(String peer) {
    Crossing crossing = byPeer.get(peer);
    return crossing == null ? new Publisher.Progress(false, 0, 0) : crossing.progress();
  }

  /** Null unless there is a session for every hosted key. */
  private @Nullable Long epoch() {
    long next = ShardKey.FIRST_HOSTED;
    long epoch = 0;
    for (HostedShard shard : shards.values()) {
      next = shard.keys.from() == next ? shard.keys.to() : next;
      epoch += shard.hello.getEpochPart();
    }
    return next == ShardKey.END ? epoch : null;
  }

  private void tick() {
    recovered = recovered || !term.ledger().isRecovering();
    byNumber.values().forEach(Crossing::tellGathering);
    sessions.values().forEach(shard -> shard.session.tick());
    dropEnded();
    forgetSaved();
    term.loop().schedule(InnerSession.TICK_NANOS, this::tick);
  }

  private void forgetSaved() {
    long now = term.loop().nanos();
    long silent = lostNanos == null ? 0 : now - lostNanos;
    for (HostedShard shard : shards.values()) {
      silent = Math.max(silent, now - shard.session.deliveredNanos());
    }
    for (Crossing crossing : byNumber.values()) {
      crossing.requests.forgetSubmittedBefore(now - silent - SAVING_NANOS);
    }
  }

  private void receive(Inner inner, int address) {
    if (inner.hasHello()) {
      greet(address, inner.getHello());
    } else if (inner.hasBatch() && inner.getBatch().getHome() == identity) {
      admitIfWelcomed(address, inner.getBatch().getSession());
      HostedShard shard = find(address, inner.getBatch().getSession());
      if (shard != null && shard.session.takes(inner.getBatch())) {
        receive(shard, inner.getBatch());
      }
      dropEnded();
    }
  }

  private @Nullable HostedShard find(int address, long session) {
    for (HostedShard shard : sessions.values()) {
      if (shard.session.address == address && shard.session.id == session) {
        return shard;
      }
    }
    return null;
  }

  private void greet(int address, Hello hello) {
    if (hello.getFeed() != feed
        || find(address, hello.getSession()) != null
        || find(address, hello.getOffer()) != null) {
      return;
    }
    HostedShard shard = welcomed.get(address);
    if (shard == null || shard.session.id != hello.getOffer()) {
      long first = hello.getHolding().getFrom();
      Consumer<Batch.Builder> stamp = batch -> stamp(first, batch);
      shard =
          new HostedShard(
              hello,
              new InnerSession(term.loop(), neighbours.inner(), address, hello.getOffer(), stamp));
    }
    if (!isOutranked(hello)) {
      welcomed.put(address, shard);
      shard.session.send();
    }
  }

  /** A shard that is heard but cannot hear would otherwise restart the connections for ever. */
  private void admitIfWelcomed(int address, long session) {
    HostedShard added = welcomed.get(address);
    if (added == null || added.session.id != session) {
      return;
    }
    welcomed.remove(address);
    if (!isOutranked(added.hello)) {
      sessions.values().stream()
          .filter(shard -> shard.keys.overlaps(added.keys))
          .forEach(shard -> shard.session.end());
      dropEnded();
      sessions.put(added.keys.from(), added);
      Long epoch = epoch();
      if (!added.keys.hasHosted()) {
        byNumber.values().forEach(crossing -> crossing.addHome(added));
      } else if (epoch == null) {
        restart.within(ABSENCE_NANOS);
        byNumber.values().stream()
            .filter(crossing -> recovered && crossing.canCarryOn(null))
            .forEach(crossing -> carryOn(crossing, null));
      } else {
        carryOn(epoch);
      }
    }
  }

  private void carryOn(long epoch) {
    restart.clear();
    for (Crossing crossing : List.copyOf(byNumber.values())) {
      if (recovered && crossing.canCarryOn(epoch)) {
        carryOn(crossing, epoch);
      } else {
        crossing.link.restart();
      }
    }
    lostNanos = null;
  }

  private void carryOn(Crossing crossing, @Nullable Long epoch) {
    crossing.carryOn(
        shards.values(),
        epoch,
        lostNanos == null ? 0 : term.loop().nanos() - lostNanos,
        legs -> new Routing(term.ledger(), signerGate, crossing.link, legs));
  }

  private boolean isOutranked(Hello hello) {
    return sessions.values().stream().anyMatch(shard -> shard.outranks(hello));
  }

  private void stamp(long firstKey, Batch.Builder batch) {
    batch
        .setHolding(term.ledger().holding())
        .setHome(identity)
        .setTerm(termNumber)
        .setGatherMs(ownGatherMillis.getAsInt())
        .setThin(links.isThin())
        .setPaceFull(!links.hasPacedRoom())
        .setRecovered(recovered)
        .setProvenTimeMs(term.ledger().keyClock().provenMillis());
    for (HostedShard shard : sessions.values()) {
      batch.setMark(Math.max(batch.getMark(), shard.mark));
      if (shard.keys.from() == firstKey) {
        batch.setClockMs(shard.clockMillis);
        shard.clockMillis = 0;
      }
    }
  }

  private void receive(HostedShard shard, Batch batch) {
    shard.gatherMillis = batch.getGatherMs();
    shard.mark = batch.getMark();
    shard.compareClocks(batch.getOwnClockMs(), term.loop().wallMillis());
    shard.full = batch.getFull();
    for (Event event : batch.getEventsList()) {
      Crossing crossing = byNumber.get(event.getConnection());
      if (crossing != null) {
        crossing.receive(shard, event);
      } else if (event.hasMember()) {
        call(event.getMember());
      } else if (event.hasFellow()) {
        var _ = links.to(event.getFellow());
      } else if (event.hasRecovered()) {
        shard.recovered(event.getRecovered());
      } else if (event.hasCorrections()) {
        time.adopt(event.getCorrections().getCorrectionsList());
      }
    }
  }

  private void call(String member) {
    if (!term.ledger().isPeer(member) && loggedMembers.add(member)) {
      term.rounds().add(Stored.write(Stored.put(Keys.PEER.of(member), ByteString.EMPTY)));
    }
    meet.accept(member);
    links.to(member).wantConnection();
  }

  private void dropEnded() {
    for (HostedShard shard : shards.values()) {
      long delivered = shard.session.deliveredNanos();
      if (shard.session.isOver() && (lostNanos == null || delivered - lostNanos < 0)) {
        lostNanos = delivered;
      }
    }
    if (shards.values().removeIf(shard -> shard.session.isOver())) {
      byNumber.values().forEach(Crossing::forgetEnded);
      restart.within(ABSENCE_NANOS);
    }
    if (homes.values().removeIf(home -> home.session.isOver())) {
      byNumber.values().forEach(Crossing::forgetEnded);
    }
  }

  private void restartAll() {
    lostNanos = null;
    List.copyOf(byNumber.values()).forEach(crossing -> crossing.link.restart());
  }
}
