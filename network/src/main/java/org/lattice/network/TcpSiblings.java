package org.lattice.network;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * A node's channels to the other nodes of its domain. Each pair of parts has a connection of its
 * own, on the parts' own loops, so that none waits for another's messages. All arrive at one port.
 * Their shared channels may go by the {@link Trunk} instead.
 *
 * <p>A channel keeps its messages in order and does not wait for another channel's. Messages for a
 * part that cannot be reached, or is far behind, are dropped.
 */
public final class TcpSiblings {
  public static final int CHANNELS = 5;
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  /**
   * Who the nodes are, by this one's configuration.
   *
   * @param nodes those with which the domain began, by number
   * @param listen where this node listens: usually its entry in {@code nodes}
   */
  public record Members(
      String domain, int self, List<InetSocketAddress> nodes, InetSocketAddress listen) {}

  private static final Protocol PROTOCOL =
      new Protocol("lattice-siblings/3", Multiplexer.MAX_FRAME_BYTES, 4L << 20);

  /** The domain, the node and, unless both are 0, the dialing part and the one that it wants. */
  private static final Pattern GREETING =
      Pattern.compile("(\\S+) ([0-9]{1,4})(?: ([0-9]{1,5}) ([0-9]{1,5}))?");

  /** What is left of the room that all connections have for waiting messages. */
  final AtomicLong freeBytes;

  private final Members members;
  private final Security security;
  private final Map<Integer, MeshPart> parts = new ConcurrentHashMap<>();
  private final MeshPart first;
  private volatile @Nullable Trunk trunk;
  private volatile Set<Integer> trunkNodes = Set.of();
  private volatile boolean cut;
  private volatile Map<Integer, InetSocketAddress> learnt = Map.of();

  /** Part 0 runs on this loop, and takes the connections of all. */
  public TcpSiblings(NettyLoop loop, Security security, Members members) {
    this(loop, security, members, Runtime.getRuntime().maxMemory());
  }

  TcpSiblings(NettyLoop loop, Security security, Members members, long heapBytes) {
    this.freeBytes = new AtomicLong(Math.max(4L * MAX_MESSAGE_BYTES, heapBytes / 16));
    this.members = members;
    this.security = security;
    this.first = new MeshPart(this, 0, loop);
    parts.put(0, first);
  }

  /** Listens and dials. Called once, from outside the loop. */
  public void start() throws IOException {
    endpoint(first.loop(), "").listen(members.listen(), Caller::new);
    first.loop().execute(first::dialFirstParts);
  }

  /** Part 0's channel with a number below {@link #CHANNELS}. */
  public Siblings channel(int channel) {
    return first.channel(channel);
  }

  /** Adds a part, which others can reach from then on. Any thread. */
  public Mesh part(int part, NettyLoop loop) {
    return parts.computeIfAbsent(part, _ -> new MeshPart(this, part, loop));
  }

  /** The domain's present nodes, by number. No other is dialed from then on. Any thread. */
  public void setNodes(Map<Integer, InetSocketAddress> nodes) {
    learnt = Map.copyOf(nodes);
  }

  /** Before {@link #start}. The loop should never be held up, since all parts depend on it. */
  public void runTrunkOn(NettyLoop loop) {
    MeshPart own = new MeshPart(this, Trunk.PART, loop);
    parts.put(Trunk.PART, own);
    trunk = new Trunk(this, own);
  }

  /** The other nodes to which shared channels go by the trunk. They must run one. Any thread. */
  public void setTrunkNodes(Set<Integer> nodes) {
    trunkNodes = Set.copyOf(nodes);
  }

  /** A fault for tests: while cut, every message to or from this node is lost. Any thread. */
  public void setCut(boolean cut) {
    this.cut = cut;
  }

  /** As part 0 knows it, on its loop. */
  public boolean isConnected(int node) {
    return first.isConnected(node);
  }

  Members members() {
    return members;
  }

  /** Either may be out of date, if the node has moved. */
  List<InetSocketAddress> addressesOf(int node) {
    Map<Integer, InetSocketAddress> known = learnt;
    boolean configured =
        node < members.nodes().size() && (known.isEmpty() || known.containsKey(node));
    return Stream.concat(
            configured ? Stream.of(members.nodes().get(node)) : Stream.empty(),
            Stream.ofNullable(known.get(node)))
        .distinct()
        .toList();
  }

  boolean isCut() {
    return cut;
  }

  @Nullable MeshPart localPart(int part) {
    return parts.get(part);
  }

  Collection<MeshPart> localParts() {
    return parts.values();
  }

  @Nullable Trunk trunkTo(int node) {
    return trunkNodes.contains(node) ? trunk : null;
  }

  Endpoint endpoint(NettyLoop loop, String parts) {
    return new Endpoint(loop, security, PROTOCOL, members.domain() + " " + members.self() + parts);
  }

  static ProtocolException unexpected(String greeting) {
    return new ProtocolException("it says it is \"" + greeting + "\", which is not expected here");
  }

  /** Finds whose an accepted connection is. One that stays on this loop goes on through here. */
  private final class Caller implements Connection.Listener {
    private Connection.@Nullable Listener stayed;

    @Override
    public void opened(Connection connection, String greeting) throws ProtocolException {
      connection.requireNodeOf(members.domain());
      Matcher said = GREETING.matcher(greeting);
      if (!said.matches() || !said.group(1).equals(members.domain())) {
        throw unexpected(greeting);
      }
      int node = Integer.parseInt(said.group(2));
      if (said.group(3) == null
          && node < members.self()
          && members.self() < members.nodes().size()) {
        stayed = first.accept(node);
        stayed.opened(connection, greeting);
      } else if (said.group(3) == null || node == members.self() || node >= Mesh.MOST_NODES) {
        throw unexpected(greeting);
      } else {
        MeshPart wanted = parts.get(Integer.parseInt(said.group(4)));
        if (wanted == null) {
          throw new ProtocolException("this node has no part " + said.group(4) + " yet");
        }
        int caller = Mesh.address(node, Integer.parseInt(said.group(3)));
        connection.moveTo(wanted.loop(), () -> wanted.accept(caller));
      }
    }

    @Override
    public void received(Connection connection, ByteBuf frame) throws ProtocolException {
      if (stayed == null) {
        throw new ProtocolException("it sent a frame before its part had answered");
      }
      stayed.received(connection, frame);
    }

    @Override
    public void closed(Connection connection) {
      if (stayed != null) {
        stayed.closed(connection);
      }
    }
  }
}
