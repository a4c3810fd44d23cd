package org.lattice.domain.host;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.domain.proto.LastRoleProto.LastRole;

/**
 * The changes that leave nobody in a conversation with more than they last had. They give nothing,
 * but that owners are named again where one steps down.
 */
public final class Lowerings {
  /** The host can write only in the names of its own users. */
  record Change(String author, List<Op> ops) {}

  private final String domain;
  private final Map<String, Role> roles;
  private final Set<String> localOwners = new LinkedHashSet<>();
  private final Set<String> localEditors = new LinkedHashSet<>();
  private final List<Change> changes = new ArrayList<>();

  private Lowerings(String domain, Conversation document) {
    this.domain = domain;
    roles = new TreeMap<>();
    document.participants().forEach(this::set);
  }

  static List<Change> of(String domain, Conversation document, Collection<LastRole> lasts) {
    Lowerings plan = new Lowerings(domain, document);
    // Those who can make a change go last, so that they can make the others first.
    List<LastRole> lower =
        lasts.stream()
            .filter(last -> rank(last) < rank(document.role(last.getAddress())))
            .sorted(
                Comparator.comparing((LastRole last) -> Names.isAt(last.getAddress(), domain))
                    .thenComparingInt(last -> rank(document.role(last.getAddress()))))
            .toList();
    if (lower.stream().anyMatch(last -> document.role(last.getAddress()) == Role.OWNER)) {
      lasts.stream()
          .filter(last -> role(last) == Role.OWNER && !last.getLate())
          .sorted(Comparator.comparing(last -> !Names.isAt(last.getAddress(), domain)))
          .forEach(last -> plan.name(last, document.isOrphaned()));
    }
    lower.forEach(plan::lower);
    return plan.changes;
  }

  private void name(LastRole last, boolean orphaned) {
    String address = last.getAddress();
    Role now = roles.get(address);
    if (now == Role.OWNER) {
      return;
    }
    boolean takesOver = orphaned && now != null && Names.isAt(address, domain);
    author(last, true)
        .or(() -> Optional.of(address).filter(_ -> takesOver))
        .ifPresent(author -> add(author, last, new Op.SetParticipant(address, Role.OWNER)));
  }

  private void lower(LastRole last) {
    String address = last.getAddress();
    Role role = role(last);
    Optional<String> author = author(last, roles.get(address) == Role.OWNER);
    if (role == null) {
      author
          .or(() -> Optional.of(address).filter(own -> Names.isAt(own, domain)))
          .ifPresent(by -> add(by, last, new Op.RemoveParticipant(address)));
    } else {
      author.ifPresent(
          by -> add(by, last, RoleChangeMark.OP, new Op.SetParticipant(address, role)));
    }
  }

  /** Whoever made the lost change, if they are ours and still may. */
  private Optional<String> author(LastRole last, boolean needsOwner) {
    String first = last.getChange().getAuthor();
    if (localOwners.contains(first) || (!needsOwner && localEditors.contains(first))) {
      return Optional.of(first);
    }
    return Stream.concat(localOwners.stream(), needsOwner ? Stream.of() : localEditors.stream())
        .findFirst();
  }

  private void add(String author, LastRole last, Op... ops) {
    changes.add(new Change(author, List.of(ops)));
    set(last.getAddress(), role(last));
  }

  private void set(String address, @Nullable Role role) {
    roles.compute(address, (_, _) -> role);
    localOwners.remove(address);
    localEditors.remove(address);
    if (Names.isAt(address, domain) && rank(role) >= rank(Role.EDITOR)) {
      (role == Role.OWNER ? localOwners : localEditors).add(address);
    }
  }

  private static @Nullable Role role(LastRole last) {
    return last.getRole().isEmpty() ? null : Role.valueOf(last.getRole());
  }

  /** Higher for more access. */
  public static int rank(LastRole last) {
    return rank(role(last));
  }

  private static int rank(@Nullable Role role) {
    return switch (role) {
      case null -> 0;
      case READER -> 1;
      case EDITOR -> 2;
      case OWNER -> 3;
    };
  }
}
