package org.lattice.document;

import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Who is in a conversation, and on which domains. */
final class Participants {
  private final Map<String, Role> roles = new TreeMap<>();
  private final Map<String, Integer> countByDomain = new TreeMap<>();
  private @Nullable ImmutableSet<String> domains;
  private int owners;
  private long revision = 1;

  @Nullable Role role(String address) {
    return roles.get(address);
  }

  Map<String, Role> roles() {
    return Collections.unmodifiableMap(roles);
  }

  /** Above 0, and higher after each change. */
  long revision() {
    return revision;
  }

  int count() {
    return roles.size();
  }

  int owners() {
    return owners;
  }

  Set<String> domains() {
    if (domains == null) {
      domains = ImmutableSet.copyOf(countByDomain.keySet());
    }
    return domains;
  }

  /** A null role removes the participant. */
  void set(String address, @Nullable Role role) {
    revision++;
    Role before = role == null ? roles.remove(address) : roles.put(address, role);
    owners += (role == Role.OWNER ? 1 : 0) - (before == Role.OWNER ? 1 : 0);
    if ((before == null) != (role == null)) {
      int domainCount = countByDomain.size();
      countByDomain.merge(
          Names.domainOf(address), role == null ? -1 : 1, (a, b) -> a + b == 0 ? null : a + b);
      if (countByDomain.size() != domainCount) {
        domains = null;
      }
    }
  }
}
