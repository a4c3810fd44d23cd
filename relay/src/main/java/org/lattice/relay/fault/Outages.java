package org.lattice.relay.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.lattice.relay.fault.Counters.Drop;

/** Stops the traffic of domains whose links are down, and keeps what is to be held. */
final class Outages {
  private final Counters counters;
  private final long maxBytes;
  private Map<String, Boolean> down = Map.of();
  private List<Parcel> held = new ArrayList<>();
  private long heldBytes;

  Outages(Counters counters, long maxBytes) {
    this.counters = counters;
    this.maxBytes = maxBytes;
  }

  /** If the domain's link is down, holds or drops the parcel and returns true. */
  boolean stops(String domain, Parcel parcel) {
    Boolean hold = down.get(domain);
    if (hold == null) {
      return false;
    }
    if (!hold) {
      counters.dropped(Drop.LINK_DOWN);
    } else if (heldBytes + parcel.weight() > maxBytes) {
      counters.dropped(Drop.MEMORY_LIMIT);
    } else {
      held.add(parcel);
      heldBytes += parcel.weight();
    }
    return true;
  }

  /** Offers every held parcel again, in order. Those whose links are still down will come back. */
  void change(Map<String, Boolean> next, Consumer<Parcel> retry) {
    down = next;
    List<Parcel> released = held;
    held = new ArrayList<>();
    heldBytes = 0;
    released.forEach(retry);
  }
}
