package org.lattice.document;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The participants partway through a delta, and the rules for changing them. */
final class RoleChanges {
  private final Participants participants;

  /** Empty for someone removed. */
  private final Map<String, Optional<Role>> changed = new HashMap<>();

  /** By domain, how many more groups it has than before. */
  private final Map<String, Integer> moreGroups = new HashMap<>();

  /** Finding out can walk all the participants, and a delta can ask thousands of times. */
  private final Map<Role, Boolean> takeOvers = new EnumMap<>(Role.class);

  private int count;
  private int owners;

  RoleChanges(Participants participants) {
    this.participants = participants;
    this.count = participants.count();
    this.owners = participants.owners();
  }

  @Nullable Role role(String address) {
    Optional<Role> role = changed.get(address);
    return role == null ? participants.role(address) : role.orElse(null);
  }

  /**
   * Checks and notes a change by an author with the role {@code actor}. A null role removes.
   *
   * @param restricted whether {@link Restriction#INVITE} holds
   */
  void set(String author, Role actor, String address, @Nullable Role role, boolean restricted)
      throws Refusal {
    boolean own = address.equals(author);
    boolean takesOver =
        own
            && role == Role.OWNER
            && actor != Role.OWNER
            && takeOvers.computeIfAbsent(actor, participants::mayTakeOver);
    if (actor == Role.READER && !takesOver && !(own && role == null)) {
      throw Draft.onlyReads();
    }
    if (actor == Role.CONTRIBUTOR && !takesOver && !(own && role == null)) {
      throw new Refusal(Refusal.FORBIDDEN, "A contributor may not add, change or remove people.");
    }
    if (restricted && actor != Role.OWNER && !own) {
      throw new Refusal(Refusal.FORBIDDEN, "Only an owner may add, change or remove people here.");
    }
    Role before = role(address);
    if (before == role) {
      return;
    }
    if (actor != Role.OWNER && !takesOver && (before == Role.OWNER || role == Role.OWNER)) {
      throw new Refusal(Refusal.FORBIDDEN, "Only an owner may add, change or remove an owner.");
    }
    count += (role == null ? 0 : 1) - (before == null ? 0 : 1);
    if (!participants.isAbsent(address)) {
      owners += (role == Role.OWNER ? 1 : 0) - (before == Role.OWNER ? 1 : 0);
      if (before == Role.OWNER && owners == 0 && count > 0) {
        throw new Refusal(Refusal.LAST_OWNER, "Make someone else an owner first.");
      }
    }
    Budget.check(count, Limits.PARTICIPANTS, "participants in a conversation");
    if (Group.is(address) && (before == null || role == null)) {
      String domain = Names.domainOf(address);
      int more = moreGroups.merge(domain, role == null ? -1 : 1, Integer::sum);
      Budget.check(
          participants.groupsAt(domain).size() + (long) more,
          Limits.GROUPS_OF_A_DOMAIN,
          "groups of one domain");
    }
    changed.put(address, Optional.ofNullable(role));
  }

  /** Additions go first, so that a domain which keeps a participant is never dropped. */
  void commit() {
    changed.forEach((address, role) -> role.ifPresent(kept -> participants.set(address, kept)));
    changed.forEach((address, role) -> participants.set(address, role.orElse(null)));
  }
}
