package org.lattice.domain.inner;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Hello;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.proto.InnerProto.Recovered;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * A shard's end of its inner link to one home. It offers a session to all of the home's seats, and
 * takes the answer of the one that leads. Without a session none of that home's peers is connected.
 */
final class HomeSession {

  private final HomeLink owner;
  private final LeaderTerm term;
  private final Timekeeper time;
  private final Neighbours neighbours;
  private final Map<Long, InnerChannel> connected = new LinkedHashMap<>();

  /** The domains that the home has lately been asked to call. */
  private final Set<String> called = new HashSet<>();

  private @Nullable InnerSession session;
  private Batch state = Batch.getDefaultInstance();
  private @Nullable Vouching toldCorrections;
  private @Nullable Recovered toldRecovered;
  private long offer;

  HomeSession(HomeLink owner, LeaderTerm term, Timekeeper time, Neighbours neighbours) {
    this.owner = owner;
    this.term = term;
    this.time = time;
    this.neighbours = neighbours;
    drawOffer();
  }

  /** The home's last batch, without its events. Empty without a session. */
  Batch state() {
    return state;
  }

  KeyRange keys() {
    return KeyRange.of(state.getHolding());
  }

  Collection<InnerChannel> connected() {
    return connected.values();
  }

  void tell(Event.Builder event) {
    if (session != null) {
      session.add(event);
    }
  }

  void call(String peer, Event.Builder event) {
    if (keys().peers().includes(peer) && called.add(peer)) {
      tell(event);
    }
  }

  void forgetCalls() {
    called.clear();
  }

  void disconnect(long connection) {
    InnerChannel channel = connected.remove(connection);
    if (channel != null) {
      channel.disconnect();
      owner.user.disconnected(channel);
    }
  }

  void tick() {
    if (session != null) {
      session.tick();
      leaveIfOver();
    }
    if (session != null && (toldRecovered == null || !toldRecovered.getAll())) {
      tellRecovered();
    }
  }

  private void tellRecovered() {
    Ledger ledger = term.ledger();
    Recovered now =
        Recovered.newBuilder()
            .setAll(!ledger.isRecovering())
            .addAllPeers(Stored.names(ledger.store(), Keys.RECOVERY.of()))
            .build();
    if (!now.equals(toldRecovered)) {
      toldRecovered = now;
      tell(Event.newBuilder().setRecovered(now));
    }
  }

  void sayHello(Hello.Builder hello, ShardMap.Shard home) {
    hello.setSession(session == null ? 0 : session.id).setOffer(offer);
    byte[] message = Inner.newBuilder().setHello(hello).build().toByteArray();
    home.addresses().forEach(address -> neighbours.inner().send(address, message));
  }

  void receive(int address, Batch batch) {
    boolean isNew =
        batch.getSession() == offer
            && batch.getTerm() >= state.getTerm()
            && owner.makeWayFor(KeyRange.of(batch.getHolding()));
    if (isNew) {
      leave();
      drawOffer();
      session =
          new InnerSession(
              term.loop(), neighbours.inner(), address, batch.getSession(), this::stamp);
      state = batch.toBuilder().clearEvents().build();
      term.ledger().peers().forEach(owner::call);
      session.send();
    }
    if (session == null
        || session.address != address
        || session.id != batch.getSession()
        || state.getHome() != batch.getHome()) {
      return;
    }
    if (session.takes(batch)) {
      state = batch.toBuilder().clearEvents().build();
      checkClock(batch);
      batch.getEventsList().forEach(this::receive);
    }
    leaveIfOver();
  }

  private void checkClock(Batch batch) {
    Ledger ledger = term.ledger();
    ledger.keyClock().prove(batch.getProvenTimeMs());
    if (batch.getClockMs() > 0) {
      time.witness(batch.getClockMs());
    }
    Vouching corrections = time.corrections();
    if (corrections != null && !corrections.equals(toldCorrections)) {
      toldCorrections = corrections;
      tell(Event.newBuilder().setCorrections(corrections));
    }
  }

  private void receive(Event event) {
    if (event.hasConnected()) {
      InnerChannel channel = owner.channel(event.getConnected().getPeer());
      connected.put(event.getConnection(), channel);
      channel.connect(this, event.getConnection(), event.getConnected());
      owner.user.connected(channel);
      return;
    }
    InnerChannel channel = connected.get(event.getConnection());
    if (channel != null) {
      channel.attempt(() -> owner.receive(channel, event));
    }
  }

  private void stamp(Batch.Builder batch) {
    owner.stamp(batch.setHome(state.getHome()));
    batch.setOwnClockMs(term.loop().wallMillis());
    batch.setFull(
        toldRecovered != null && !toldRecovered.getAll() && !term.rounds().hasRoom(false));
  }

  private void leaveIfOver() {
    if (session != null && session.isOver()) {
      leave();
    }
  }

  void leave() {
    if (session != null) {
      long deliveredNanos = session.deliveredNanos();
      connected.values().forEach(channel -> channel.doubtSince(deliveredNanos));
      session.end();
      session = null;
      toldCorrections = null;
      toldRecovered = null;
      state = Batch.getDefaultInstance();
      called.clear();
      List.copyOf(connected.keySet()).forEach(this::disconnect);
    }
  }

  private void drawOffer() {
    offer = term.loop().random().nextLong() | 1;
  }
}
