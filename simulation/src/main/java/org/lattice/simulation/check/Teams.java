package org.lattice.simulation.check;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.lattice.document.Group;
import org.lattice.document.Names;

/**
 * Who is in each domain's one group of the directory. While a change is unconfirmed, and from a
 * restore until the group is published again, a domain may count its person either way.
 */
public final class Teams {
  public static final String NAME = "team";

  private final LongSupplier nanos;
  private final Collection<History> histories;
  private final Set<String> people = new TreeSet<>();
  private final Set<String> restored = new HashSet<>();

  private final Multiset<String> toldOfLoss = HashMultiset.create();

  /** By person, since when they are surely in. */
  private final Map<String, Long> inNanos = new HashMap<>();

  /** Those who are surely out. */
  private final Map<String, Departure> departures = new HashMap<>();

  /** {@code heads} are the conversations' at the moment that it was confirmed. */
  private record Departure(long nanos, Map<String, Long> heads) {}

  Teams(LongSupplier nanos, Collection<History> histories) {
    this.nanos = nanos;
    this.histories = histories;
  }

  public static String of(String person) {
    return Group.named(NAME, Names.domainOf(person));
  }

  /** Call it for everyone whom any group could admit, before one takes part. */
  public void add(String person) {
    people.add(person);
    departures.put(person, new Departure(Long.MIN_VALUE, Map.of()));
  }

  /** The directory is about to say so. */
  public void changing(String person, boolean member) {
    (member ? departures : inNanos).remove(person);
  }

  /** The domain has confirmed it. */
  public void changed(String person, boolean member) {
    if (member) {
      inNanos.putIfAbsent(person, nanos.getAsLong());
    } else {
      var heads = histories.stream().collect(toMap(History::id, History::head));
      departures.putIfAbsent(person, new Departure(nanos.getAsLong(), heads));
    }
  }

  void restored(String domain) {
    restored.add(domain);
    inNanos.keySet().removeIf(person -> Names.isAt(person, domain));
  }

  /** Whether a restore can have left the domain unaware that the person ever was a member. */
  boolean excusesLoss(String person) {
    return people.contains(person) && wasRestored(Names.domainOf(person)) && toldOfLoss.add(person);
  }

  /** True once for each {@code DIVERGED} that was excused so. */
  public boolean wasToldOfLoss(String person) {
    return toldOfLoss.remove(person);
  }

  Set<String> people() {
    return people;
  }

  long now() {
    return nanos.getAsLong();
  }

  boolean wasRestored(String domain) {
    return restored.contains(domain);
  }

  boolean isInSince(String person, long sinceNanos) {
    return inNanos.getOrDefault(person, Long.MAX_VALUE) <= sinceNanos;
  }

  boolean isOutSince(String person, long sinceNanos) {
    Departure departure = departures.get(person);
    return departure != null && departure.nanos() < sinceNanos;
  }

  /** The last version that the group can have shown to the person. */
  long readable(String person, String conversation) {
    Departure departure = departures.get(person);
    return departure == null ? Long.MAX_VALUE : departure.heads().getOrDefault(conversation, 0L);
  }
}
