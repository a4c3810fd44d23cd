package org.lattice.domain.program;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Group;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.GroupInviters;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.service.Services;
import org.lattice.domain.session.Strangers;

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

  /** Refuses beforehand what the last write would be refused for, when the copy already exists. */
  static void check(Ledger ledger, Map<String, Role> people, String caller) {
    Multiset<String> domains = HashMultiset.create();
    for (String group : among(people)) {
      if (domains.add(Names.domainOf(group), 1) == Limits.GROUPS_OF_A_DOMAIN) {
        throw new DeniedException(
            Refusal.TOO_LARGE,
            "A conversation may have " + Limits.GROUPS_OF_A_DOMAIN + " groups of one domain.");
      }
      try {
        if (Names.isAt(group, ledger.domain())) {
          GroupInviters.check(ledger, group, caller);
        }
      } catch (Refusal refusal) {
        throw new DeniedException(refusal.code(), refusal.getMessage());
      }
    }
  }

  /** Counts them against the caller's limit on invitations, which the last write then passes. */
  static CompletableFuture<Void> count(
      Services services, Write.Caller caller, String successor, Map<String, Role> people) {
    return services
        .views()
        .strangers()
        .admitGroups(caller.address(), caller.token(), successor, among(people))
        .thenAccept(
            refusal -> {
              if (refusal.isPresent()) {
                throw new DeniedException(Strangers.CODE, refusal.get());
              }
            });
  }

  private static List<String> among(Map<String, Role> people) {
    return people.keySet().stream().filter(Group::is).sorted().toList();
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

  /** Those whom the origin bans now, or will once what this domain holds or has lost is saved. */
  static Set<String> banned(Ledger ledger, Conversation origin) {
    ConversationCopy copy = ledger.conversation(origin.id());
    Set<String> keys = new TreeSet<>(origin.attributes().keySet());
    for (Delta held : copy.outbox().changes()) {
      for (Op op : held.ops()) {
        if (op instanceof Op.SetAttribute set
            && !set.value().isEmpty()
            && mayOwn(copy, origin, held)) {
          keys.add(set.key());
        }
      }
    }
    EndedRoles.forEachWaiting(
        ledger,
        copy.id(),
        (subject, role) -> {
          if (role == null) {
            keys.add(subject);
          }
        });
    return keys.stream()
        .flatMap(key -> Stream.ofNullable(Controls.bannedBy(key)))
        .collect(toCollection(TreeSet::new));
  }

  private static boolean mayOwn(ConversationCopy copy, Conversation origin, Delta held) {
    String author = held.writer().author();
    Op promotion = new Op.SetParticipant(author, Role.OWNER);
    return origin.role(author) == Role.OWNER
        || copy.outbox().changes().stream()
            .anyMatch(
                other ->
                    origin.role(other.writer().author()) == Role.OWNER
                        && other.ops().contains(promotion));
  }

  /** The bans that the copied version lacks come first. */
  static List<Op> write(FrozenConversation then, Map<String, Role> people, Set<String> banned) {
    List<Op> ops = new ArrayList<>(List.of(MARK));
    for (String person : banned) {
      if (!Controls.isBanned(then.document(), person)) {
        ops.add(Controls.ban(person, true));
      }
    }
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
