package org.lattice.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;
import org.lattice.platform.Slack;

/**
 * One part's connections. Between parts 0 of a domain's first nodes, the lower-numbered node dials
 * from the start. Any other part is dialed by whoever first has something for it. If both ends do
 * so at once, each sends on one connection for as long as that lasts, and listens on both.
 */
final class MeshPart implements Mesh {
  /** The first frame from a dialed part other than 0, once the connection is on its loop. */
  private static final byte[] READY = {0};

  /** What may wait for a part's first connection. */
  private static final int MOST_EARLY_BYTES = 1 << 20;

  /**
   * A part may have moved away, so it is not dialed for longer than this after the last message.
   */
  private static final long WANTED_NANOS = SECONDS.toNanos(5);

  private final TcpSiblings node;
  private final int part;
  private final int address;
  private final NettyLoop loop;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Map<Integer, Handover> locals = new HashMap<>();

  /** By channel: those that it has sent something by the trunk. */
  private final SetMultimap<Integer, Integer> byTrunk = HashMultimap.create();

  private @Nullable Handover toTrunk;
  private final Siblings.@Nullable Receiver[] receivers =
      new Siblings.Receiver[TcpSiblings.CHANNELS];

  MeshPart(TcpSiblings node, int part, NettyLoop loop) {
    this.node = node;
    this.part = part;
    this.address = Mesh.address(node.members().self(), part);
    this.loop = loop;
  }

  NettyLoop loop() {
    return loop;
  }

  @Override
  public Siblings channel(int channel) {
    return new Channel(channel);
  }

  @Override
  public Siblings sharedChannel(int channel) {
    return new SharedChannel(channel);
  }

  void dialFirstParts() {
    for (int other = address + 1; other < node.members().nodes().size(); other++) {
      peer(other).dial();
    }
  }

  boolean isConnected(int other) {
    return !peer(other).open.isEmpty();
  }

  Connection.Listener accept(int caller) {
    return peer(caller).new End(false);
  }

  private Peer peer(int other) {
    return peers.computeIfAbsent(other, Peer::new);
  }

  /** A longer one is lost, as any may be, and reported as its sender's bug. */
  private boolean fits(byte[] message) {
    boolean fits = message.length <= TcpSiblings.MAX_MESSAGE_BYTES;
    if (!fits) {
      loop.survive(
          new IllegalArgumentException("dropped a message of " + message.length + " bytes"));
    }
    return fits;
  }

  void send(int channel, int to, byte[] message) {
    if (!fits(message)) {
      return;
    }
    if (Mesh.nodeOf(to) != Mesh.nodeOf(address)) {
      if (!node.isCut()) {
        peer(to).send(channel, message);
      }
      return;
    }
    MeshPart local = node.localPart(Mesh.partOf(to));
    if (local == null) {
      return;
    }
    Runnable delivery = () -> local.deliver(address, channel, message);
    if (local.loop.equals(loop)) {
      loop.execute(delivery);
    } else {
      locals.computeIfAbsent(to, _ -> new Handover(loop, local.loop)).pass(delivery);
    }
  }

  void deliver(int from, int channel, byte[] message) {
    Siblings.Receiver receiver = receivers[channel];
    if (receiver != null) {
      receiver.receive(from, message);
    }
  }

  void lostTrunk(int channel, int otherNode) {
    Siblings.Receiver receiver = receivers[channel];
    for (int other : List.copyOf(byTrunk.get(channel))) {
      if (Mesh.nodeOf(other) == otherNode && receiver != null) {
        byTrunk.remove(channel, other);
        receiver.disconnected(other);
      }
    }
  }

  private class Channel implements Siblings {
    final int number;

    Channel(int number) {
      this.number = Objects.checkIndex(number, TcpSiblings.CHANNELS);
    }

    @Override
    public void send(int to, byte[] message) {
      MeshPart.this.send(number, to, message);
    }

    @Override
    public void flush() {
      peers.values().forEach(Peer::flush);
      if (toTrunk != null) {
        toTrunk.announce();
      }
    }

    @Override
    public void listen(Receiver receiver) {
      receivers[number] = receiver;
    }
  }

  /** Sends by the trunk where there is one. It hears both ways. */
  private final class SharedChannel extends Channel {
    SharedChannel(int number) {
      super(number);
    }

    @Override
    public void send(int to, byte[] message) {
      send(to, message, 0);
    }

    @Override
    public void sendAtLeisure(int to, byte[] message) {
      send(to, message, loop.slackNanos(Slack.TUNNEL));
    }

    private void send(int to, byte[] message, long gapNanos) {
      Trunk trunk = node.trunkTo(Mesh.nodeOf(to));
      if (trunk == null) {
        super.send(to, message);
        return;
      }
      byte[] wrapped = Trunk.wrap(part, Mesh.partOf(to), message);
      if (!fits(wrapped)) {
        return;
      }
      byTrunk.put(number, to);
      if (toTrunk == null) {
        toTrunk = new Handover(loop, trunk.loop());
      }
      if (toTrunk.waitingBytes() < Trunk.MOST_WAITING_BYTES) {
        toTrunk.pass(() -> trunk.send(number, Mesh.nodeOf(to), wrapped, gapNanos), wrapped.length);
      }
    }
  }

  /** A part of another node. */
  private final class Peer {
    private final int other;
    private final boolean bothFirst;

    /** Oldest first, and that is the one to send on. */
    private final List<End> open = new ArrayList<>(2);

    /** What waits for a first attempt to connect. Null once that has ended. */
    private @Nullable List<Runnable> early;

    private long earlyBytes;
    private boolean dialing;
    private long wantedNanos;

    Peer(int other) {
      this.other = other;
      this.bothFirst = Math.max(address, other) < node.members().nodes().size();
      this.early = bothFirst ? null : new ArrayList<>();
    }

    void dial() {
      dialing = true;
      node.endpoint(loop, bothFirst ? "" : " " + part + " " + Mesh.partOf(other))
          .dial(this::addresses, new End(true));
    }

    private List<InetSocketAddress> addresses() {
      return bothFirst || isWanted() ? node.addressesOf(Mesh.nodeOf(other)) : List.of();
    }

    private boolean isWanted() {
      return dialing && loop.nanos() - wantedNanos < WANTED_NANOS;
    }

    void send(int channel, byte[] message) {
      if (!open.isEmpty()) {
        open.getFirst().link().send(channel, message);
        return;
      }
      if (early == null && !bothFirst && !isWanted()) {
        // Nothing has dialed since the other node went, and it may long be back.
        early = new ArrayList<>();
        earlyBytes = 0;
      }
      wantedNanos = loop.nanos();
      if (!dialing && !bothFirst) {
        dial();
      }
      if (early != null && earlyBytes < MOST_EARLY_BYTES) {
        early.add(() -> send(channel, message));
        earlyBytes += message.length;
      }
    }

    void flush() {
      if (!open.isEmpty()) {
        open.getFirst().link().connection().flush();
      }
    }

    /** This end of the connections that it dials, or of one that it has accepted. */
    final class End implements Connection.Listener {
      private final boolean dialed;
      private @Nullable Multiplexer link;

      End(boolean dialed) {
        this.dialed = dialed;
      }

      Multiplexer link() {
        return Objects.requireNonNull(link);
      }

      @Override
      public void opened(Connection connection, String greeting) throws ProtocolException {
        if (dialed) {
          connection.requireNodeOf(node.members().domain());
          if (!greeting.equals(node.members().domain() + " " + Mesh.nodeOf(other))) {
            throw TcpSiblings.unexpected(greeting);
          }
        } else {
          for (End stale : List.copyOf(open)) {
            if (!stale.dialed) {
              open.remove(stale);
              stale.link().connection().close("the node has connected again");
            }
          }
        }
        if (bothFirst || !dialed) {
          begin(connection);
        }
      }

      private void begin(Connection connection) {
        if (!bothFirst && !dialed) {
          connection.send(READY);
        }
        if (part == Mesh.partOf(other) && part < Mesh.FIRST_GATEWAY) {
          // Heartbeats that waited behind a crowd of clients would depose the leader. Each such
          // connection is looked at before every task, so those to other shards must not be.
          connection.readUrgently();
        }
        link = new Multiplexer(connection, node.freeBytes, this::arrived);
        open.add(this);
        List<Runnable> waiting = early;
        early = null;
        if (waiting != null) {
          waiting.forEach(Runnable::run);
        }
      }

      @Override
      public void received(Connection connection, ByteBuf frame) throws ProtocolException {
        if (link == null) {
          begin(connection);
        } else {
          link.receive(frame);
        }
      }

      private void arrived(int channel, byte[] message) {
        if (!node.isCut()) {
          deliver(other, channel, message);
        }
      }

      @Override
      public void closed(Connection connection) {
        if (link != null) {
          link.dropWaiting();
        }
        link = null;
        early = null;
        if (open.remove(this) && !node.isCut()) {
          for (Siblings.Receiver receiver : receivers) {
            if (receiver != null) {
              receiver.disconnected(other);
            }
          }
        }
      }

      @Override
      public void failed(String reason) {
        early = null;
      }
    }
  }
}
