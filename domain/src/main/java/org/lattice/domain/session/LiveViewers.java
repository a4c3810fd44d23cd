package org.lattice.domain.session;

import java.util.LinkedHashMap;
import java.util.Map;
import org.lattice.domain.passage.ToGateway;

/** A view's live viewers, counted by gateway. The shard's work does not grow with their number. */
final class LiveViewers {
  private final Map<Door, Integer> viewers = new LinkedHashMap<>(2);

  void add(Door door) {
    viewers.merge(door, 1, Integer::sum);
  }

  void remove(Door door) {
    viewers.computeIfPresent(door, (_, count) -> count > 1 ? count - 1 : null);
  }

  boolean isEmpty() {
    return viewers.isEmpty();
  }

  void send(ToGateway message) {
    for (Door door : viewers.keySet()) {
      door.send(message);
    }
  }
}
