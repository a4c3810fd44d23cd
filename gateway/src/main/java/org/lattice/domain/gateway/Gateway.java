package org.lattice.domain.gateway;

import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/**
 * The clients of one thread. It reads no store and keeps no document: every answer comes from the
 * shard that holds the conversation. See journal/the-gateway.md.
 */
public final class Gateway {
  private final Settings settings;
  private final Loop loop;
  private final Routes routes;
  private final Heartbeats heartbeats;
  private final Outflow outflow;
  private final Connections connections;
  private final Standbys standbys;
  private volatile double busyShare;
  private volatile NodeList nodes;
  private volatile Set<Integer> slowNodes = Set.of();
  private volatile Set<Integer> robbedNodes = Set.of();
  private long lastNumber;

  /** Clients sign in at the shard that the settings name. */
  public Gateway(Settings settings, Loop loop) {
    this.settings = settings;
    this.loop = loop;
    this.routes = new Routes(this, settings, loop);
    this.heartbeats = new Heartbeats(loop, routes::isAllStuck);
    this.outflow = new Outflow(loop, heartbeats, settings.socketThreads());
    this.connections = new Connections(loop, settings, heartbeats);
    this.standbys = new Standbys(loop, connections::add);
    this.nodes = NodeList.of(settings, List.of());
    loop.meters().trace().belongsTo(settings.domain());
  }

  /**
   * Makes its end of a passage to a shard, on any thread. Both directions are used on its loop, and
   * may be direct calls.
   */
  public Consumer<ToGateway> passageTo(int shard, Outlet<ToShard> out) {
    return new Passage(routes, shard, out, null)::receive;
  }

  /** Lets it use other nodes' copies, from that place in the mesh. Before any passage is made. */
  public void reachOut(Siblings mesh, int address, Supplier<ShardMap> maps) {
    Finder finder = new Finder(routes, mesh, address, maps);
    routes.setFinder(finder);
    post(finder::start);
  }

  public ClientInput connect(ClientLink link) {
    Connection connection = new Connection(this, link);
    connections.add(connection);
    if (routes.isHopeless()) {
      connection.goodbye(Goodbye.Cause.UNAVAILABLE, Routes.NOT_SERVING);
    } else if (!link.hasRoom()) {
      standbys.dropOne();
    }
    return connection.input();
  }

  public Loop loop() {
    return loop;
  }

  /** For any thread. */
  public int clients() {
    return connections.count();
  }

  /** For any thread. The node whose copy of the shard it uses, unless that is its own or none. */
  public OptionalInt otherNodeOf(int shard) {
    return routes.otherNodeOf(shard);
  }

  public int standbyCount() {
    return standbys.count();
  }

  /** For any thread. It is as old as the last call. */
  double busyShare(boolean byTheClock) {
    post(() -> busyShare = busyShare(loop, byTheClock));
    return busyShare;
  }

  /** By the clock, the time for which the loop has work but may not run counts too. */
  static double busyShare(Loop loop, boolean byTheClock) {
    return byTheClock ? loop.agenda().occupancy() : loop.liveShare();
  }

  /** For any thread. */
  void post(Runnable task) {
    loop.execute(task);
  }

  /** For a session or a viewer. */
  long nextNumber() {
    return ++lastNumber;
  }

  NodeList nodes() {
    return nodes;
  }

  /** For any thread. */
  void setNodes(NodeList now) {
    nodes = now;
    post(standbys::dropAll);
    post(() -> connections.all().forEach(Connection::tellNodes));
  }

  /** For any thread. */
  void setPoorNodes(Set<Integer> slow, Set<Integer> robbed) {
    slowNodes = slow;
    robbedNodes = robbed;
  }

  boolean isRobbed(int node) {
    return robbedNodes.contains(node);
  }

  boolean isSlow(int node) {
    return slowNodes.contains(node);
  }

  /** For any thread. Whether it reaches some shard. */
  boolean serves() {
    return routes.serves();
  }

  Settings settings() {
    return settings;
  }

  Routes routes() {
    return routes;
  }

  Heartbeats heartbeats() {
    return heartbeats;
  }

  Outflow outflow() {
    return outflow;
  }

  Connections connections() {
    return connections;
  }

  Standbys standbys() {
    return standbys;
  }
}
