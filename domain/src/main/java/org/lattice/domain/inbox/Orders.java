package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * The sorted inboxes of the accounts that asked for theirs lately. Nothing is stored for recency,
 * so a keystroke costs no write however many participants its conversation has.
 */
final class Orders {
  private static final long IDLE_NANOS = 300 * SECOND;

  /** What an empty order weighs, in places. */
  private static final int OVERHEAD_PLACES = 4;

  private final Loop loop;
  private final Alarm expiry;

  /** Least recently asked for first. */
  private final LinkedHashMap<String, Kept> kept = new LinkedHashMap<>();

  private long places;

  private record Kept(Order order, int places, long usedNanos) {}

  Orders(Loop loop) {
    this.loop = loop;
    this.expiry = new Alarm(loop, this::trim);
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  @Nullable Order find(String address) {
    Kept found = kept.get(address);
    return found == null ? null : found.order();
  }

  /** The account's order, which may still need filling. Each call weighs it again. */
  Order use(String address) {
    Kept old = kept.remove(address);
    Order order = old != null ? old.order() : new Order(address, Keys.INBOX.of(address));
    Kept now = new Kept(order, order.size() + OVERHEAD_PLACES, loop.nanos());
    kept.put(address, now);
    places += now.places() - (old == null ? 0 : old.places());
    trim();
    return order;
  }

  private void trim() {
    while (!kept.isEmpty()) {
      Kept oldest = kept.firstEntry().getValue();
      long left = oldest.usedNanos() + IDLE_NANOS - loop.nanos();
      if (left > 0 && (places <= Order.MOST_PLACES || kept.size() == 1)) {
        expiry.after(left);
        return;
      }
      kept.pollFirstEntry();
      places -= oldest.places();
    }
  }
}
