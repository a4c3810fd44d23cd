package org.lattice.domain.gateway;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.function.Consumer;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;

/**
 * The idle sockets that other nodes' clients keep here. When a crowded node fails, a few others
 * have no time for thousands of handshakes, so those are done beforehand. See
 * journal/standby-sockets.md.
 */
final class Standbys {
  /** By their node's place in the {@link NodeList}. */
  private final SetMultimap<Integer, Connection> byPlace = LinkedHashMultimap.create();

  private final QueueMeter meter;
  private final Consumer<Connection> recalled;

  /** {@code recalled} makes one an ordinary connection again. */
  Standbys(Loop loop, Consumer<Connection> recalled) {
    this.recalled = recalled;
    meter = loop.meters().queue("standbys");
  }

  void add(Connection connection, int place) {
    byPlace.put(place, connection);
    meter.holds(count());
  }

  void remove(Connection connection, int place) {
    if (byPlace.remove(place, connection)) {
      meter.holds(count());
    }
  }

  /** Tells some of a missing node's clients to use their socket here. */
  void call(int place, int clients, String ownUrl) {
    for (Connection connection : byPlace.get(place).stream().limit(clients).toList()) {
      remove(connection, place);
      recalled.accept(connection);
      connection.send(ServerFrame.newBuilder().setMoveTo(ownUrl).build().toByteString());
    }
  }

  /** Makes room for a connection that is in use. */
  void dropOne() {
    byPlace.entries().stream()
        .findFirst()
        .ifPresent(
            oldest -> {
              remove(oldest.getValue(), oldest.getKey());
              drop(oldest.getValue());
            });
  }

  void dropAll() {
    byPlace.values().forEach(Standbys::drop);
  }

  int count() {
    return byPlace.size();
  }

  static void drop(Connection connection) {
    connection.goodbye(Goodbye.Cause.UNAVAILABLE, "this node keeps no standby for you");
  }
}
