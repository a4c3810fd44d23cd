package org.lattice.domain.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.lattice.document.AccessOrder;
import org.lattice.document.Delta;

/**
 * Keeps the {@link AccessOrder} among the writers of this domain's own users, as their deltas wait
 * for the log. Other domains keep it before they send. Each delta waits only for those that were
 * ready before it, so none waits in a circle.
 */
final class LocalLines {
  private final Map<Key, Line> lines = new HashMap<>();

  private record Key(String conversation, String author) {}

  /** Oldest first. */
  private static final class Line {
    final LinkedHashSet<Place> all = new LinkedHashSet<>();
    final LinkedHashSet<Place> changes = new LinkedHashSet<>(0);
    long tickets;
  }

  /** One delta's. */
  final class Place {
    private final Key key;
    private final boolean isChange;

    /** 0 outside the line. */
    private long ticket;

    Place(String conversation, Delta delta) {
      this.key = new Key(conversation, delta.writer().author());
      this.isChange = AccessOrder.isChange(delta);
    }

    /** Its writer has no delta missing before it. */
    void join() {
      Line line = lines.computeIfAbsent(key, _ -> new Line());
      ticket = ++line.tickets;
      line.all.add(this);
      if (isChange) {
        line.changes.add(this);
      }
    }

    void leave() {
      Line line = lines.get(key);
      if (line != null && line.all.remove(this)) {
        line.changes.remove(this);
        if (line.all.isEmpty()) {
          lines.remove(key);
        }
      }
    }

    boolean mustWait() {
      Line line = lines.get(key);
      if (line == null || line.changes.isEmpty()) {
        return false;
      }
      return (isChange ? line.all : line.changes).getFirst().ticket < ticket;
    }
  }
}
