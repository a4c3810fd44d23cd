package org.lattice.domain.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Ledger;

/**
 * The groups of a {@link Successor}. No creation can name one, so they come in its last write. A
 * repeat finds them again in the origin, less those that have been removed since.
 */
final class InheritedGroups {
  /** So that the write is never empty. */
  private static final Op MARK = new Op.SetAttribute("groups-follow", "");

  private InheritedGroups() {}

  /** The origin's {@link Remaining}, less this domain's groups that the caller may not add. */
  static Map<String, Role> remainingFor(Ledger ledger, Conversation origin, String caller) {
    Map<String, Role> all = new HashMap<>(Remaining.in(ledger, origin));
    all.keySet()
        .removeIf(
            one ->
                Group.is(one)
                    && Names.isAt(one, ledger.domain())
                    && !GroupRows.mayInvite(ledger.store(), one, caller));
    return all;
  }

  /** Whether there is such a write. It follows from the request and the origin's version alone. */
  static boolean mayFollow(FrozenConversation origin, Set<String> wished) {
    return origin.participants().keySet().stream().anyMatch(Group::is)
        || wished.stream().anyMatch(Group::is);
  }

  /** Those that the origin had then and still has, each with the lower of its two roles. */
  static Map<String, Role> kept(FrozenConversation then, Map<String, Role> remaining) {
    Map<String, Role> groups = new HashMap<>(remaining);
    groups.keySet().removeIf(one -> !Group.is(one) || !then.participants().containsKey(one));
    then.participants().forEach((address, role) -> Remaining.lower(groups, address, role));
    return groups;
  }

  static List<Op> write(Map<String, Role> people) {
    List<Op> ops = new ArrayList<>(List.of(MARK));
    new TreeMap<>(people)
        .forEach(
            (address, role) -> {
              if (Group.is(address)) {
                ops.add(new Op.SetParticipant(address, role));
              }
            });
    return ops;
  }
}
