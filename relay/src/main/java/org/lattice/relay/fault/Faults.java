package org.lattice.relay.fault;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Everything that is wrong with the relay at one time.
 *
 * @param down for each domain whose link is down, whether its traffic is held for later
 */
public record Faults(Impairment impairment, Map<String, Boolean> down) {
  public static final Faults NONE = new Faults(Impairment.NONE, Map.of());

  public Faults {
    down = Map.copyOf(down);
  }

  public Faults impair(Impairment next) {
    return new Faults(next, down);
  }

  public Faults linkDown(Collection<String> domains, boolean hold) {
    Map<String, Boolean> next = new HashMap<>(down);
    domains.forEach(domain -> next.put(domain, hold));
    return new Faults(impairment, next);
  }

  public Faults heal(Collection<String> domains) {
    Map<String, Boolean> next = new HashMap<>(down);
    domains.forEach(next::remove);
    return new Faults(impairment, next);
  }
}
