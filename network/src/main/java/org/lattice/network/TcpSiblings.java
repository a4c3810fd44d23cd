package org.lattice.network;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Siblings;

/**
 * A node's channels to the other nodes of its domain. Each pair of nodes shares one connection,
 * which the lower-numbered one dials. A channel keeps its messages in order and does not wait for
 * another channel's. Messages for a node that is not connected, or is far behind, are dropped.
 */
public final class TcpSiblings {
  public static final int CHANNELS = 4;
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  /**
   * Who the nodes are.
   *
   * @param self this node's place in {@code nodes}
   * @param listen where this node listens: usually its entry in {@code nodes}
   */
  public record Members(
      String domain, int self, List<InetSocketAddress> nodes, InetSocketAddress listen) {}

  private static final Protocol PROTOCOL =
      new Protocol("lattice-siblings/3", Multiplexer.MAX_FRAME_BYTES, 4L << 20);

  private final Members members;
  private final Endpoint endpoint;
  private final @Nullable Multiplexer[] links;
  private final Siblings.@Nullable Receiver[] receivers = new Siblings.Receiver[CHANNELS];
  private volatile boolean cut;

  public TcpSiblings(NettyLoop loop, Security security, Members members) {
    this.members = members;
    this.endpoint = new Endpoint(loop, security, PROTOCOL, members.domain() + " " + members.self());
    this.links = new Multiplexer[members.nodes().size()];
  }

  /** Listens and dials. Called once, from outside the loop. */
  public void start() throws IOException {
    int self = members.self();
    endpoint.listen(members.listen(), () -> new Peer(0, self - 1));
    for (int node = self + 1; node < links.length; node++) {
      endpoint.dial(members.nodes().get(node), new Peer(node, node));
    }
  }

  /** The channel with a number below {@link #CHANNELS}. */
  public Siblings channel(int channel) {
    Objects.checkIndex(channel, CHANNELS);
    return new Siblings() {
      @Override
      public void send(int node, byte[] message) {
        TcpSiblings.this.send(channel, node, message);
      }

      @Override
      public void flush() {
        for (Multiplexer link : links) {
          if (link != null) {
            link.connection().flush();
          }
        }
      }

      @Override
      public void listen(Receiver receiver) {
        receivers[channel] = receiver;
      }
    };
  }

  /** A fault for tests: while cut, every message to or from this node is lost. Any thread. */
  public void setCut(boolean cut) {
    this.cut = cut;
  }

  public boolean isConnected(int node) {
    return links[node] != null;
  }

  private void send(int channel, int node, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.length + " bytes is too long");
    }
    Multiplexer link = links[node];
    if (link != null && !cut) {
      link.send(channel, message);
    }
  }

  /** The other end of a connection, which must be a node within a range. */
  private final class Peer implements Connection.Listener {
    private final int lowest;
    private final int highest;
    private int node;

    Peer(int lowest, int highest) {
      this.lowest = lowest;
      this.highest = highest;
    }

    @Override
    public void opened(Connection connection, String greeting) throws ProtocolException {
      connection.requireNodeOf(members.domain());
      node = identify(greeting);
      Multiplexer stale = links[node];
      if (stale != null) {
        stale.connection().close("the node has connected again");
      }
      // Heartbeats that waited behind a crowd of clients would depose the leader.
      connection.readUrgently();
      links[node] = new Multiplexer(connection, this::deliver);
    }

    @Override
    public void received(Connection connection, ByteBuf frame) throws ProtocolException {
      Multiplexer link = links[node];
      if (link != null) {
        link.receive(frame);
      }
    }

    @Override
    public void closed(Connection connection) {
      Multiplexer link = links[node];
      if (link != null && link.connection() == connection) {
        links[node] = null;
        for (Siblings.Receiver receiver : receivers) {
          if (receiver != null && !cut) {
            receiver.disconnected(node);
          }
        }
      }
    }

    private int identify(String greeting) throws ProtocolException {
      for (int candidate = lowest; candidate <= highest; candidate++) {
        if (greeting.equals(members.domain() + " " + candidate)) {
          return candidate;
        }
      }
      throw new ProtocolException("it says it is \"" + greeting + "\", which is not expected here");
    }

    private void deliver(int channel, byte[] message) {
      Siblings.Receiver receiver = receivers[channel];
      if (receiver != null && !cut) {
        receiver.receive(node, message);
      }
    }
  }
}
