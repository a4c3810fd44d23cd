package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.shard.KeyRange;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A gateway's end of its way to one shard. What is for many clients crosses once, and fans out. */
final class Passage {
  /** Several times the gap between a shard's signs of life. */
  private static final long STUCK_NANOS = 300 * MILLI;

  private final Routes routes;
  private final int shard;
  private final Consumer<ToShard> out;
  private final Map<Long, Part> parts = new LinkedHashMap<>();

  /** The live viewers of each conversation. */
  private final Map<String, Set<Opened>> audiences = new HashMap<>();

  private KeyRange keys = KeyRange.NONE;
  private long generation;
  private boolean givesSigns;
  private long signNanos;

  Passage(Routes routes, int shard, Consumer<ToShard> out) {
    this.routes = routes;
    this.shard = shard;
    this.out = out;
  }

  int shard() {
    return shard;
  }

  KeyRange keys() {
    return keys;
  }

  long generation() {
    return generation;
  }

  boolean isStuck(long nowNanos) {
    return givesSigns && nowNanos - signNanos > STUCK_NANOS;
  }

  /** The answer may come before this returns. */
  void send(ToShard message) {
    if (routes.isClear()) {
      out.accept(message);
    } else {
      routes.afterwards(() -> out.accept(message));
    }
  }

  void add(Part part) {
    parts.put(part.number, part);
  }

  void remove(Part part) {
    parts.remove(part.number);
  }

  void addToAudience(Opened opened) {
    audiences.computeIfAbsent(opened.conversation(), _ -> new LinkedHashSet<>(2)).add(opened);
  }

  void removeFromAudience(Opened opened) {
    Set<Opened> audience = audiences.get(opened.conversation());
    if (audience != null && audience.remove(opened) && audience.isEmpty()) {
      audiences.remove(opened.conversation());
    }
  }

  void receive(ToGateway message) {
    routes.beginReceiving();
    try {
      handle(message);
    } finally {
      routes.endReceiving();
    }
  }

  private void handle(ToGateway message) {
    switch (message) {
      case ToGateway.Update update -> {
        for (Opened opened : audiences.getOrDefault(update.conversation(), Set.of())) {
          opened.show(update);
        }
      }
      case ToGateway.ForSession one -> {
        Part part = parts.get(one.session());
        if (part != null) {
          part.receive(one);
        }
      }
      case ToGateway.Presence presence -> show(presence);
      case ToGateway.Alive _ -> {
        givesSigns = true;
        signNanos = routes.gateway().loop().nanos();
      }
      case ToGateway.SeemsCutOff _ -> routes.gateway().heartbeats().warn();
      case ToGateway.Serving serving -> {
        generation = serving.generation();
        keys = serving.keys();
        givesSigns = false;
        routes.started(this);
      }
      case ToGateway.Stopped stopped -> {
        List<Part> lost = List.copyOf(parts.values());
        parts.clear();
        audiences.clear();
        routes.stopped(this, stopped.why(), lost);
      }
    }
  }

  private void show(ToGateway.Presence presence) {
    ByteString frame =
        ClientFrames.of(ServerMessage.newBuilder().setCursors(presence.cursors()).build());
    long byNanos = routes.gateway().loop().nanos() + presence.delayNanos();
    for (Opened opened : audiences.getOrDefault(presence.cursors().getConversation(), Set.of())) {
      opened.connection.sendBy(byNanos, frame, presence.viewers());
    }
  }
}
