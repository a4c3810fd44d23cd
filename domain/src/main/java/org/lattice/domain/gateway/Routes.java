package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/**
 * Which shard serves each key, as the shards themselves say, and the clients that wait for one that
 * does not. They are sent away once another node would be quicker.
 */
final class Routes {
  static final String NOT_SERVING = "this node is not serving";

  private static final long PATIENCE_NANOS = SECOND;
  private static final long SPLIT_PATIENCE_NANOS = 5 * SECOND;
  private static final long LOOK_NANOS = 100 * MILLI;

  private final Gateway gateway;
  private final Settings settings;
  private final Loop loop;
  private final Alarm look;

  /** In order of their first keys. */
  private final List<Passage> serving = new ArrayList<>();

  /** Since when each has waited. */
  private final Map<Connection, Long> waiting = new LinkedHashMap<>();

  /** Messages that must not reach a shard from inside its own call. */
  private final Queue<Runnable> unsent = new ArrayDeque<>();

  private @Nullable Passage home;
  private boolean whole;
  private long splitEndsNanos;
  private int receiving;

  Routes(Gateway gateway, Settings settings, Loop loop) {
    this.gateway = gateway;
    this.settings = settings;
    this.loop = loop;
    this.look = new Alarm(loop, this::sendAwayTheTired);
    this.splitEndsNanos = loop.nanos();
  }

  Gateway gateway() {
    return gateway;
  }

  /** To the shard at which clients sign in. */
  @Nullable Passage home() {
    return home;
  }

  @Nullable Passage to(String conversation) {
    long key = ShardKey.of(conversation, settings.domain());
    for (int i = serving.size() - 1; i >= 0; i--) {
      if (serving.get(i).keys().contains(key)) {
        return serving.get(i);
      }
    }
    return null;
  }

  List<Passage> all() {
    return List.copyOf(serving);
  }

  /** Whether every key is served. */
  boolean isWhole() {
    return whole;
  }

  /** Nothing serves here, and nothing is about to. */
  boolean isHopeless() {
    return serving.isEmpty() && !isSplitting();
  }

  boolean isAnyStuck() {
    long now = loop.nanos();
    return serving.stream().anyMatch(passage -> passage.isStuck(now));
  }

  void started(Passage passage) {
    serving.add(passage);
    serving.sort(Comparator.comparingLong(each -> each.keys().from()));
    changed();
    for (Connection connection : List.copyOf(waiting.keySet())) {
      if (connection.dealings().settle()) {
        waiting.remove(connection);
      }
    }
  }

  /** One that has already stopped may yet go into repair. */
  void stopped(Passage passage, Stopped.Why why, List<Part> lost) {
    serving.remove(passage);
    changed();
    if (why == Stopped.Why.SPLITTING) {
      splitEndsNanos = loop.nanos() + SPLIT_PATIENCE_NANOS;
    }
    lost.forEach(Part::lost);
    if (home == null && !isSplitting()) {
      gateway.standbys().dropAll();
    }
    if (isHopeless()) {
      gateway.connections().all().forEach(Routes::sendAway);
    } else if (why == Stopped.Why.REPAIRING) {
      List.copyOf(waiting.keySet()).forEach(Routes::sendAway);
    }
  }

  /** It needs a shard that does not serve. A program's call is simply made again. */
  void await(Connection connection) {
    if (connection.isProgram()) {
      sendAway(connection);
    } else if (!connection.isClosed()) {
      waiting.putIfAbsent(connection, loop.nanos());
      look.within(LOOK_NANOS);
    }
  }

  void forget(Connection connection) {
    waiting.remove(connection);
  }

  /** Brackets the handling of a shard's message. */
  void beginReceiving() {
    receiving++;
  }

  void endReceiving() {
    receiving--;
  }

  /** Whether a message can be sent at once. Otherwise it must go {@link #afterwards}. */
  boolean isClear() {
    return receiving == 0 && unsent.isEmpty();
  }

  void afterwards(Runnable send) {
    unsent.add(send);
    if (unsent.size() == 1) {
      loop.execute(this::sendUnsent);
    }
  }

  private void sendUnsent() {
    while (!unsent.isEmpty()) {
      unsent.element().run();
      unsent.remove();
    }
  }

  private void changed() {
    home = null;
    long covered = 0;
    for (Passage passage : serving) {
      KeyRange keys = passage.keys();
      covered = keys.from() <= covered ? Math.max(covered, keys.to()) : covered;
      home = passage.shard() == settings.shard() ? passage : home;
    }
    whole = covered == ShardKey.END;
    if (whole) {
      splitEndsNanos = loop.nanos();
    }
  }

  private boolean isSplitting() {
    return loop.nanos() - splitEndsNanos < 0;
  }

  private void sendAwayTheTired() {
    if (!isSplitting()) {
      long now = loop.nanos();
      List<Connection> tired =
          waiting.entrySet().stream()
              .filter(since -> now - since.getValue() >= PATIENCE_NANOS)
              .map(Map.Entry::getKey)
              .toList();
      for (Connection connection : tired) {
        // It may have closed what it waited for.
        if (!connection.dealings().settle()) {
          sendAway(connection);
        }
        waiting.remove(connection);
      }
    }
    if (!waiting.isEmpty()) {
      look.within(LOOK_NANOS);
    }
  }

  private static void sendAway(Connection connection) {
    connection.goodbye(Goodbye.Cause.UNAVAILABLE, NOT_SERVING);
  }
}
