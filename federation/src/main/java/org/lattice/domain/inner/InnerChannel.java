package org.lattice.domain.inner;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.link.Favours;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Connected;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Progress;
import org.lattice.domain.proto.InnerProto.Pull;
import org.lattice.domain.proto.InnerProto.Pulled;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Probe;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.trust.Signer;

/**
 * A shard's way to one peer, through that one's home. The host's code above it sees this shard's
 * own epoch and log indexes, and the home sees marks.
 */
final class InnerChannel implements PeerChannel {
  /** Of live packets for which the home has not said that the peer has room. */
  static final int WINDOW_BYTES = 32 << 10;

  /** For the inner trips, and the peer's rounds. */
  private static final long SLACK_NANOS = 500 * MILLI;

  /** A link that is being opened gets this long, and about as often as a home drops silent ones. */
  private static final long OPENING_NANOS = 5 * SECOND;

  private static final long REOPENING_NANOS = 120 * SECOND;

  private static final long FAILOVER_NANOS = 3 * SECOND;

  private final String peer;
  private final Loop loop;
  private final HomeLink homeLink;
  private final Marks marks;
  private final Allowance favours;
  private final Map<Traffic, SequencedSet<PacedSender.Source>> sources =
      new EnumMap<>(Traffic.class);

  /** The kinds for which the home will pull. */
  private final Set<Traffic> announced = EnumSet.noneOf(Traffic.class);

  private @Nullable HomeSession home;
  private ByteString peerKey = ByteString.EMPTY;
  private long lostNanos;

  /** The home's number for the connection, or 0 without one. */
  private long connection;

  /** Unlike that, it differs from one session to the next. */
  private long generation;

  private long connectedAtNanos;
  private long heardBeforeNanos;
  private long doubtedNanos;
  private long roundTripNanos;
  private int gatherMillis;
  private int level = Levels.FIRST;
  private long liveBytes;
  private long packetNumber;
  private boolean owesHistory;

  /** The peer has subscribed from here, so it is never told an earlier position. */
  private long subscribed;

  private Packet.@Nullable Builder next;

  InnerChannel(String peer, Loop loop, HomeLink homeLink, Marks marks) {
    this.peer = peer;
    this.loop = loop;
    this.homeLink = homeLink;
    this.marks = marks;
    this.favours = Favours.forPeer(loop.nanos());
    this.lostNanos = loop.nanos() - REOPENING_NANOS;
    this.doubtedNanos = loop.nanos() - FAILOVER_NANOS;
  }

  void opening() {
    if (loop.nanos() - lostNanos >= REOPENING_NANOS) {
      lostNanos = loop.nanos() + OPENING_NANOS;
    }
  }

  void leave() {
    requireNonNull(home).disconnect(connection);
  }

  /** Its home has gone, and may not have passed on what it was given since that time. */
  void doubtSince(long nanos) {
    doubtedNanos = nanos;
  }

  void connect(HomeSession through, long number, Connected connected) {
    home = through;
    connection = number;
    connectedAtNanos = loop.nanos();
    heardBeforeNanos = loop.nanos() - connected.getSilentNanos();
    // A new home counts the peer's silence only from its own start.
    if (loop.nanos() - doubtedNanos < FAILOVER_NANOS && doubtedNanos - heardBeforeNanos < 0) {
      heardBeforeNanos = doubtedNanos;
    }
    roundTripNanos = connected.getRoundTripNanos();
    level = Levels.ofField(connected.getLevel());
    next = null;
  }

  void disconnect() {
    home = null;
    connection = 0;
    generation++;
    gatherMillis = 0;
    liveBytes = 0;
    subscribed = 0;
    owesHistory = false;
    sources.clear();
    announced.clear();
    next = null;
  }

  /** The packet as the host's code is to see it. A subscription in another epoch comes with 0. */
  Packet arrived(Carried carried, long ownEpoch) {
    packetNumber = carried.getNumber();
    Packet packet = carried.getPacket();
    if (packet.hasLoanRequest()) {
      peerKey = ByteString.copyFrom(carried.getPeerKey().asReadOnlyByteBuffer());
    }
    if (!packet.hasSubscribe()) {
      return packet;
    }
    Position.Builder since = Position.newBuilder();
    long position = packet.getSubscribe().getIndex();
    if (packet.getSubscribe().getEpoch() != 0 && marks.hasReached(position)) {
      subscribed = Math.max(subscribed, position);
      since.setEpoch(ownEpoch).setIndex(marks.indexOf(position));
    }
    return packet.toBuilder().setSubscribe(since).build();
  }

  void handled(long bytes) {
    liveBytes -= bytes;
  }

  void setGatherMillis(int millis) {
    gatherMillis = millis;
  }

  void pulled(Pull pull) {
    SequencedSet<PacedSender.Source> waiting = requireNonNull(sources.get(pull.getTraffic()));
    for (int left = pull.getBytes();
        left > 0 && !waiting.isEmpty() && isConnected();
        left -= PacedSender.MOST_PACKET_BYTES) {
      PacedSender.Source source = waiting.removeFirst();
      if (source.sendNext(Math.min(left, PacedSender.MOST_PACKET_BYTES))) {
        waiting.add(source);
      }
    }
    if (waiting.isEmpty()) {
      announced.remove(pull.getTraffic());
    }
    tell(
        Event.newBuilder()
            .setPulled(
                Pulled.newBuilder().setTraffic(pull.getTraffic()).setMore(!waiting.isEmpty())));
  }

  void report(Publisher.Sent sent) {
    flush();
    Progress.Builder progress =
        Progress.newBuilder()
            .setThrough(sent.through() < 0 ? 0 : positionOf(sent.through()))
            .setUnsent(sent.unsent())
            .setIdle(sent.idle());
    tell(Event.newBuilder().setProgress(progress));
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public boolean isConnected() {
    return connection != 0;
  }

  @Override
  public boolean isLost() {
    return !isConnected() && loop.nanos() - lostNanos >= 0;
  }

  @Override
  public long connectedNanos() {
    return isConnected() ? loop.nanos() - connectedAtNanos : 0;
  }

  @Override
  public long timeoutNanos() {
    return 2 * roundTripNanos + SLACK_NANOS;
  }

  /** The home holds an answer back until then. */
  @Override
  public void afterEarlierPackets(Runnable task) {
    loop.execute(whileConnected(task));
  }

  /** The home judges that. */
  @Override
  public @Nullable Signer keyInUse() {
    return null;
  }

  @Override
  public ByteString peerKeyInfo() {
    return peerKey;
  }

  @Override
  public long heardBeforeNanos() {
    return heardBeforeNanos;
  }

  @Override
  public long roundTripNanos() {
    return roundTripNanos;
  }

  @Override
  public int gatherMillis() {
    return Math.max(gatherMillis, home == null ? 0 : home.state().getGatherMs());
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public void blame(String error) {
    tell(Event.newBuilder().setBlame(error));
  }

  @Override
  public boolean grants(int count) {
    return favours.take(count, loop.nanos());
  }

  @Override
  public boolean hasLiveRoom(int pendingBytes) {
    return isConnected() && liveBytes + pendingBytes < WINDOW_BYTES;
  }

  @Override
  public Packet.Builder out() {
    if (next == null) {
      next = Packet.newBuilder();
      homeLink.flushSoon(this);
    }
    return next;
  }

  @Override
  public void flush() {
    Packet.Builder packet = next;
    next = null;
    if (packet != null && isConnected()) {
      liveBytes += send(packet, Traffic.LIVE, false);
    }
  }

  @Override
  public void addSource(PacedSender.Source source, Traffic traffic) {
    if (isConnected()) {
      sources.computeIfAbsent(traffic, _ -> new LinkedHashSet<>(2)).add(source);
      if (announced.add(traffic)) {
        tell(Event.newBuilder().setWaiting(traffic));
      }
    }
  }

  @Override
  public void sendPaced(Packet.Builder packet, Traffic traffic, boolean last) {
    flush();
    var _ = send(packet, traffic, last);
  }

  @Override
  public long packetNumber() {
    return packetNumber;
  }

  @Override
  public Runnable whileConnected(Runnable task) {
    long present = isConnected() ? generation : -1;
    return () -> {
      if (present == generation) {
        attempt(task);
      }
    };
  }

  /** Runs work for this peer. If it throws, the connection ends. */
  void attempt(Runnable work) {
    if (!loop.attempt(work)) {
      blame("sent a packet that this server failed on");
      restart();
    }
  }

  @Override
  public void wantConnection() {
    if (!isConnected()) {
      homeLink.call(peer);
    }
  }

  /** Nothing more is sent, so no position passes what this end has dropped. */
  @Override
  public void restart() {
    if (isConnected()) {
      tell(Event.newBuilder().setRestart(true));
      leave();
    }
  }

  /** Returns its size. */
  private int send(Packet.Builder builder, Traffic traffic, boolean last) {
    if (builder.getThrough() > 0) {
      builder.setThrough(positionOf(builder.getThrough()));
    }
    Packet packet = builder.build();
    Tracing.mark(loop, Probe.HANDED_OVER, packet, peer);
    // A live packet may leave while the paced one that pays the debt is still being cut.
    owesHistory =
        (owesHistory || packet.getHeadsCount() > 0)
            && (traffic == Traffic.LIVE || homeLink.user.owesHistory(peer));
    Carried.Builder carried =
        Carried.newBuilder()
            .setPacket(packet)
            .setNumber(packetNumber)
            .setTraffic(traffic)
            .setOwesHistory(owesHistory)
            .setLast(last);
    tell(Event.newBuilder().setCarried(carried));
    return packet.getSerializedSize();
  }

  private long positionOf(long index) {
    return Math.max(subscribed, marks.positionOf(index));
  }

  private void tell(Event.Builder event) {
    if (home != null) {
      home.tell(event.setConnection(connection));
    }
  }
}
