package org.lattice.domain.inner;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Hello;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * A shard's way to other domains, each through its home. A hosted shard reaches its members so, and
 * one of several homes the other followers of its hosts.
 */
public final class HomeLink implements PeerChannels {
  private static final int TICKS_PER_MARK = (int) (SECOND / InnerSession.TICK_NANOS);

  /** The operator may have trusted a member since. */
  private static final int TICKS_PER_ROLL_CALL = 60 * TICKS_PER_MARK;

  final User user;
  private final LeaderTerm term;
  private final Timekeeper time;
  private final BackgroundWork background;
  private final Neighbours neighbours;
  private final Publisher.Term publishing;
  private final Marks marks;
  private final long feed;
  private final Batcher flusher;
  private final Map<String, InnerChannel> channels = new HashMap<>();

  /** By the homes' numbers. */
  private final Map<Integer, HomeSession> homes = new TreeMap<>();

  private List<InnerChannel> unflushed = new ArrayList<>();
  private boolean endingRecovery;
  private long termNumber;
  private long ticks;

  /** What the shard does with its channels. */
  public interface User {
    default void connected(PeerChannel link) {}

    void disconnected(PeerChannel link);

    default void granted(PeerChannel link) {}

    /** {@code signed} if the home has found its submission's signature to hold. */
    void receive(PeerChannel link, Packet packet, boolean signed);

    default Publisher.Sent sentTo(String peer) {
      return new Publisher.Sent(-1, 0, false);
    }

    default boolean owesHistory(String peer) {
      return false;
    }
  }

  public HomeLink(
      LeaderTerm term,
      Timekeeper time,
      Neighbours neighbours,
      Publisher.Term publishing,
      User user) {
    this.term = term;
    this.time = time;
    this.background = BackgroundWork.owed(term.loop());
    this.neighbours = neighbours;
    this.publishing = publishing;
    this.user = user;
    this.marks = new Marks(term);
    this.feed = AccountFeed.name(term.ledger().store());
    this.flusher = new Batcher(term.loop(), 0, this::flush);
  }

  public void start(long leadersTerm, Arrivals arrivals) {
    termNumber = leadersTerm;
    arrivals.fromHome = this::receive;
    tick();
  }

  @Override
  public PeerChannel to(String peer) {
    return channel(peer);
  }

  /** As {@link #to}, and has the peer's home open a link if it has none. */
  public PeerChannel open(String peer) {
    InnerChannel channel = channel(peer);
    if (!channel.isConnected()) {
      channel.opening();
      homes.values().forEach(home -> home.call(peer, Event.newBuilder().setFellow(peer)));
    }
    return channel;
  }

  @Override
  public boolean isThin() {
    return anyHome(Batch::getThin);
  }

  @Override
  public boolean hasPacedRoom() {
    return !anyHome(Batch::getPaceFull);
  }

  private boolean anyHome(Predicate<Batch> says) {
    for (HomeSession home : homes.values()) {
      if (says.test(home.state())) {
        return true;
      }
    }
    return false;
  }

  public int connections() {
    return homes.values().stream().mapToInt(home -> home.connected().size()).sum();
  }

  /** A recovery asks strangers too, but their homes call those by themselves. */
  void call(String member) {
    if (term.ledger().isPeer(member)) {
      homes.values().forEach(home -> home.call(member, Event.newBuilder().setMember(member)));
    }
  }

  /** Leaves any home that has split since. Returns false if the one with these keys has. */
  boolean makeWayFor(KeyRange keys) {
    homes.values().stream()
        .filter(home -> keys.supersedes(home.keys()))
        .forEach(HomeSession::leave);
    return homes.values().stream().noneMatch(home -> home.keys().supersedes(keys));
  }

  void flushSoon(InnerChannel channel) {
    unflushed.add(channel);
    flusher.request();
  }

  InnerChannel channel(String peer) {
    return channels.computeIfAbsent(peer, _ -> new InnerChannel(peer, term.loop(), this, marks));
  }

  private void flush() {
    List<InnerChannel> due = unflushed;
    unflushed = new ArrayList<>();
    due.forEach(InnerChannel::flush);
  }

  private void tick() {
    homes.values().forEach(HomeSession::tick);
    followRecovery();
    sayHello();
    if (ticks % TICKS_PER_MARK == 0) {
      homes.values().forEach(HomeSession::forgetCalls);
      mark();
    }
    if (ticks++ % TICKS_PER_ROLL_CALL == 0) {
      term.ledger().peers().forEach(this::call);
    }
    term.loop().schedule(InnerSession.TICK_NANOS, this::tick);
  }

  private void followRecovery() {
    HomeSession root = homes.get(ShardMap.ROOT);
    if (!endingRecovery && root != null && root.state().getRecovered()) {
      endingRecovery = true;
      if (term.ledger().isRecovering()) {
        term.rounds().add(Stored.write(Stored.delete(Keys.RECOVERY.of())));
      }
    }
  }

  private void mark() {
    if (term.ledger().keys().hasHosted()) {
      marks.add(
          homes.values().stream().mapToLong(home -> home.state().getMark()).max().orElse(0),
          this::report);
    }
  }

  private void report() {
    for (HomeSession home : homes.values()) {
      home.connected().forEach(channel -> channel.report(user.sentTo(channel.peer())));
    }
  }

  private void sayHello() {
    Holding holding = term.ledger().holding();
    Hello.Builder hello =
        Hello.newBuilder()
            .setTerm(termNumber)
            .setHolding(holding)
            .setFeed(feed)
            .setEpochPart(epochPart(holding));
    for (ShardMap.Shard shard : neighbours.map().homes()) {
      homes
          .computeIfAbsent(shard.number(), _ -> new HomeSession(this, term, time, neighbours))
          .sayHello(hello, shard);
    }
  }

  /** Each has its own weight, so that one shard's override cannot make up for another's loss. */
  private long epochPart(Holding holding) {
    return (publishing.epoch() - holding.getEpochBase())
        * (holding.getFrom() - ShardKey.FIRST_HOSTED + 1);
  }

  private void receive(Inner inner, int address) {
    HomeSession home = homes.get(inner.getBatch().getHolding().getShard());
    if (inner.getCall()) {
      sayHello();
    } else if (home != null) {
      home.receive(address, inner.getBatch());
    }
  }

  void receive(InnerChannel channel, Event event) {
    switch (event.getKindCase()) {
      case CARRIED -> {
        Carried carried = event.getCarried();
        user.receive(channel, channel.arrived(carried, publishing.epoch()), carried.getSigned());
        if (carried.getPacket().getHeadRequestsCount() > 0) {
          channel.flush(); // While it still knows which packet that answers.
        }
      }
      case DISCONNECTED -> channel.leave();
      case HANDLED_BYTES -> {
        channel.handled(event.getHandledBytes());
        user.granted(channel);
      }
      case PULL -> pull(channel, event);
      case PEER_GATHER_MS -> channel.setGatherMillis(event.getPeerGatherMs());
      default -> throw new IllegalStateException("the home sent " + event.getKindCase());
    }
  }

  private void pull(InnerChannel channel, Event event) {
    Runnable cut = channel.whileConnected(() -> channel.pulled(event.getPull()));
    if (event.getPull().getTraffic() == Traffic.BULK) {
      background.add(
          () -> {
            cut.run();
            return false;
          });
    } else {
      cut.run();
    }
  }

  void stamp(Batch.Builder batch) {
    batch.setMark(marks.newest()).setGatherMs(publishing.gatherMillis().getAsInt());
  }
}
