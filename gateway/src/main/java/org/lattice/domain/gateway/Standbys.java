package org.lattice.domain.gateway;

import static java.util.Comparator.comparing;
import static org.lattice.domain.schedule.Nanos.SECOND;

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
  /** For so long after one is used, its node may have failed, and the rest be about to follow. */
  private static final long FOLLOWING_NANOS = 2 * SECOND;

  /** By their node's place in the {@link NodeList}. */
  private final SetMultimap<Integer, Connection> byPlace = LinkedHashMultimap.create();

  private final Loop loop;
  private final QueueMeter meter;
  private final Consumer<Connection> recalled;

  // Of the one that was last put to use, and when.
  private int leftPlace = -1;
  private long leftNanos;

  /** {@code recalled} makes one an ordinary connection again. */
  Standbys(Loop loop, Consumer<Connection> recalled) {
    this.loop = loop;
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

  /** It becomes an ordinary connection, if it was a standby. */
  void use(Connection connection, int place) {
    if (byPlace.containsEntry(place, connection)) {
      leftPlace = place;
      leftNanos = loop.nanos();
      remove(connection, place);
    }
  }

  /** Tells some of a missing node's clients to use their socket here. */
  void call(int place, int clients, String ownUrl) {
    for (Connection connection : byPlace.get(place).stream().limit(clients).toList()) {
      use(connection, place);
      recalled.accept(connection);
      connection.send(ServerFrame.newBuilder().setMoveTo(ownUrl).build().toByteString());
    }
  }

  /** Makes room for a connection that is in use. */
  void dropOne() {
    int spared = loop.nanos() - leftNanos < FOLLOWING_NANOS ? leftPlace : -1;
    byPlace.keySet().stream()
        .max(
            comparing((Integer place) -> place != spared)
                .thenComparingInt(place -> byPlace.get(place).size()))
        .ifPresent(
            place -> {
              Connection oldest = byPlace.get(place).iterator().next();
              remove(oldest, place);
              drop(oldest);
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
