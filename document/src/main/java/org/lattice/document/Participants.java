package org.lattice.document;

import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Who is in a conversation, and on which domains. */
final class Participants {
  private static final int PARTICIPANT_BYTES = 112;

  private final NavigableMap<String, Role> roles = new TreeMap<>();
  private final Map<String, Integer> countByDomain = new TreeMap<>();

  /** The participants whose standing is not {@link Standing#PRESENT}. */
  private final Map<String, Standing> absent = new TreeMap<>();

  /** By domain. */
  private final Map<String, Map<String, Role>> groups = new TreeMap<>();

  private @Nullable ImmutableSet<String> domains;
  private int owners;
  private long addressBytes;
  private long revision = 1;

  @Nullable Role role(String address) {
    return roles.get(address);
  }

  Map<String, Role> roles() {
    return Collections.unmodifiableMap(roles);
  }

  Map<String, Role> after(String address) {
    return roles.tailMap(address, false);
  }

  boolean hasGroups() {
    return !groups.isEmpty();
  }

  Map<String, Role> groupsAt(String domain) {
    return groups.getOrDefault(domain, Map.of());
  }

  /** Above 0, and higher after each change. */
  long revision() {
    return revision;
  }

  int count() {
    return roles.size();
  }

  int countAt(String domain) {
    return countByDomain.getOrDefault(domain, 0);
  }

  /** About how many bytes of heap they take, as if each had a domain of their own. */
  long weight() {
    return (long) PARTICIPANT_BYTES * (roles.size() + countByDomain.size() + absent.size())
        + 2 * addressBytes;
  }

  /** How many owners are present. */
  int owners() {
    return owners;
  }

  Map<String, Standing> absent() {
    return Collections.unmodifiableMap(absent);
  }

  boolean isAbsent(String address) {
    return absent.containsKey(address);
  }

  /** Whether someone with this role may make themselves owner: nobody present outranks them. */
  boolean mayTakeOver(Role role) {
    return owners == 0
        && !roles.isEmpty()
        && (role.compareTo(Role.EDITOR) >= 0
            || roles.entrySet().stream()
                .noneMatch(
                    one ->
                        one.getValue().compareTo(role) > 0
                            && !isAbsent(one.getKey())
                            && !Group.is(one.getKey())));
  }

  /** Does nothing for someone who is not a participant. */
  void setStanding(String address, Standing standing) {
    Role role = roles.get(address);
    if (role == null) {
      return;
    }
    boolean present = standing == Standing.PRESENT;
    boolean wasPresent = (present ? absent.remove(address) : absent.put(address, standing)) == null;
    if (role == Role.OWNER) {
      owners += (present ? 1 : 0) - (wasPresent ? 1 : 0);
    }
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
    if (!isAbsent(address)) {
      owners += (role == Role.OWNER ? 1 : 0) - (before == Role.OWNER ? 1 : 0);
    } else if (role == null) {
      absent.remove(address);
    }
    if (Group.is(address)) {
      Map<String, Role> its = groups.computeIfAbsent(Names.domainOf(address), _ -> new TreeMap<>());
      its.compute(address, (_, _) -> role);
      groups.remove(Names.domainOf(address), Map.of());
    }
    if ((before == null) != (role == null)) {
      addressBytes += role == null ? -address.length() : address.length();
      int domainCount = countByDomain.size();
      countByDomain.merge(
          Names.domainOf(address), role == null ? -1 : 1, (a, b) -> a + b == 0 ? null : a + b);
      if (countByDomain.size() != domainCount) {
        domains = null;
      }
    }
  }
}
