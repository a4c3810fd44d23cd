package org.lattice.relay.fault;

import com.google.common.primitives.ImmutableIntArray;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;

/** The one-way delay between each pair of domains: the same both ways, and 0 for unlisted ones. */
public final class LinkDelays {
  public static final LinkDelays NONE = new LinkDelays(List.of(), ImmutableIntArray.of());

  private final List<String> domains;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final ImmutableIntArray millis;

  LinkDelays(List<String> domains, ImmutableIntArray millis) {
    long links = (long) domains.size() * (domains.size() - 1) / 2;
    if (millis.length() != links) {
      throw new IllegalArgumentException(links + " links have " + millis.length() + " delays");
    }
    millis.forEach(delay -> Impairment.requireMillis("delay_ms", delay));
    this.domains = List.copyOf(domains);
    this.millis = millis;
    for (String domain : domains) {
      if (numbers.put(domain, numbers.size()) != null) {
        throw new IllegalArgumentException(domain + " is listed twice");
      }
    }
  }

  /** Asks once for the delay between each two places a &lt; b in the list. */
  public static LinkDelays of(List<String> domains, IntBinaryOperator millisBetween) {
    ImmutableIntArray.Builder millis = ImmutableIntArray.builder();
    for (int b = 1; b < domains.size(); b++) {
      for (int a = 0; a < b; a++) {
        millis.add(millisBetween.applyAsInt(a, b));
      }
    }
    return new LinkDelays(domains, millis.build());
  }

  int millisBetween(String from, String to) {
    Integer one = numbers.get(from);
    Integer other = numbers.get(to);
    if (one == null || other == null || one.equals(other)) {
      return 0;
    }
    int b = Math.max(one, other);
    return millis.get(b * (b - 1) / 2 + Math.min(one, other));
  }

  List<String> domains() {
    return domains;
  }

  List<Integer> millis() {
    return millis.asList();
  }
}
