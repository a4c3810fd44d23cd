package org.lattice.domain.host;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Restriction;
import org.lattice.document.Retention;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.Standing;
import org.lattice.domain.proto.WithdrawalsProto.LastRole;

/**
 * The changes that leave nobody in a conversation with more than they last had. They give nothing,
 * but that the heirs of an owner who steps down are named again.
 */
public final class Lowerings {
  /** Stands among the controls' keys for an owner's choice to hide the past. */
  public static final String HIDING = "!history";

  /** The host can write only in the names of its own users. */
  record Change(String author, String subject, List<Op> ops) {}

  private final String domain;
  private final Function<String, Standing> truth;
  private final boolean isRaised;
  private final boolean onlyOwnersManage;
  private final Map<String, Role> roles = new TreeMap<>();
  private final Set<String> absent;
  private final Set<String> presentOwners = new HashSet<>();
  private final Set<String> localOwners = new LinkedHashSet<>();
  private final Set<String> localEditors = new LinkedHashSet<>();
  private final List<Change> changes = new ArrayList<>();

  private Lowerings(String domain, Conversation document, Function<String, Standing> truth) {
    this.domain = domain;
    this.truth = truth;
    isRaised = document.level() > Levels.FIRST;
    onlyOwnersManage = Controls.restricts(document, Restriction.INVITE);
    absent = new HashSet<>(document.absent().keySet());
    document.participants().forEach(this::set);
  }

  /**
   * @param lost by address, the last changes that the document lacks
   * @param recovered the addresses whose last change it has
   * @param truth of this domain's addresses
   */
  static List<Change> of(
      String domain,
      Conversation document,
      Map<String, LastRole> lost,
      Set<String> recovered,
      Function<String, Standing> truth) {
    Lowerings plan = new Lowerings(domain, document, truth);
    // Those who can make a change go last, so that they can make the others first.
    List<LastRole> lower =
        lost.values().stream()
            .filter(last -> isDue(document, last))
            .sorted(
                Comparator.comparing((LastRole last) -> Names.isAt(last.getAddress(), domain))
                    .thenComparingInt(last -> rank(document.role(last.getAddress()))))
            .toList();
    Queue<LastRole> leaving = new ArrayDeque<>(lower);
    leaving.removeIf(last -> document.role(last.getAddress()) != Role.OWNER);
    Set<String> met = new HashSet<>(recovered);
    while (!leaving.isEmpty()) {
      LastRole owner = leaving.remove();
      for (String heir : owner.getInDoubt() ? List.<String>of() : owner.getHeirsList()) {
        LastRole last = lost.get(heir);
        if (!met.add(heir)) {
          continue;
        }
        if (last == null || role(last) == Role.OWNER) {
          plan.name(heir, requireNonNullElse(last, owner));
        } else {
          leaving.add(last); // Another node's data went further.
        }
      }
    }
    lower.forEach(plan::lower);
    return plan.changes;
  }

  private void name(String heir, LastRole cause) {
    if (roles.get(heir) == Role.OWNER) {
      return;
    }
    boolean takesOver = presentOwners.isEmpty() && localEditors.contains(heir);
    author(cause, true)
        .or(() -> Optional.of(heir).filter(_ -> takesOver))
        .ifPresent(by -> add(by, heir, Role.OWNER, new Op.SetParticipant(heir, Role.OWNER)));
  }

  /**
   * The last present owner cannot go. The lost statement that let this one go may be another
   * domain's, so an owner of ours is called present, or else this one absent, for the moment.
   */
  private void lower(LastRole last) {
    String address = last.getAddress();
    if (isSwitch(address)) {
      author(last, true)
          .filter(_ -> isRaised || address.equals(HIDING))
          .ifPresent(by -> changes.add(new Change(by, address, turningOn(address, by))));
      return;
    }
    boolean closes = role(last) == null && roles.size() == 1;
    if (closes || !presentOwners.equals(Set.of(address))) {
      change(last);
      return;
    }
    Optional<String> standIn = localOwners.stream().filter(absent::contains).findFirst();
    if (standIn.isPresent()) {
      state(standIn.get(), Standing.PRESENT);
      change(last);
      state(standIn.get(), truth.apply(standIn.get()));
    } else if (localOwners.contains(address)) {
      state(address, Standing.DISABLED);
      change(last);
      state(address, truth.apply(address));
    }
  }

  private void change(LastRole last) {
    String address = last.getAddress();
    // The raise may have been lost too, and a wish for it could be refused.
    Role role = role(last) == Role.CONTRIBUTOR && !isRaised ? Role.READER : role(last);
    Optional<String> author = author(last, onlyOwnersManage || roles.get(address) == Role.OWNER);
    if (role == null) {
      author
          .or(() -> Optional.of(address).filter(this::mayWrite))
          .ifPresent(by -> add(by, address, null, new Op.RemoveParticipant(address)));
    } else if (roles.containsKey(address)) {
      author.ifPresent(
          by -> add(by, address, role, RoleChangeMark.OP, new Op.SetParticipant(address, role)));
    } else if (!last.getInDoubt()) {
      // In doubt it could let in someone who is in none of the groups.
      author.ifPresent(by -> add(by, address, role, new Op.SetParticipant(address, role)));
    }
  }

  private void state(String address, Standing standing) {
    Role role = roles.get(address);
    if (role != null
        && (standing == Standing.PRESENT ? absent.remove(address) : absent.add(address))) {
      add(Names.serverOf(domain), address, role, new Op.SetStanding(address, standing));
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

  private void add(String author, String address, @Nullable Role role, Op... ops) {
    changes.add(new Change(author, address, List.of(ops)));
    set(address, role);
  }

  private void set(String address, @Nullable Role role) {
    roles.compute(address, (_, _) -> role);
    presentOwners.remove(address);
    if (role == Role.OWNER && !absent.contains(address)) {
      presentOwners.add(address);
    }
    localOwners.remove(address);
    localEditors.remove(address);
    if (mayWrite(address) && rank(role) >= rank(Role.EDITOR)) {
      (role == Role.OWNER ? localOwners : localEditors).add(address);
    }
  }

  /** Whether this server can write in that participant's name. */
  private boolean mayWrite(String participant) {
    return Names.isAt(participant, domain) && !Group.is(participant);
  }

  /** Whether the document gives more than that change left. */
  static boolean isDue(Conversation document, LastRole last) {
    String subject = last.getAddress();
    if (isSwitch(subject)) {
      return role(last) == null && !document.attributes().containsKey(subject);
    }
    boolean mayBeMember = role(last) != null && !Group.is(subject);
    return rank(last) < rank(mayBeMember ? document.mostRole(subject) : document.role(subject));
  }

  /**
   * Whether a subject is {@link #HIDING}, or the key of a control that takes something away while
   * it is set. It stands for a reader, whom setting it removes.
   */
  public static boolean isSwitch(String subject) {
    return Controls.isKey(subject) && !subject.equals(Retention.KEY);
  }

  private static List<Op> turningOn(String subject, String owner) {
    return subject.equals(HIDING)
        ? HistoryChoice.HIDDEN.by(owner)
        : List.of(new Op.SetAttribute(subject, "1"));
  }

  static @Nullable Role role(LastRole last) {
    return last.getRole().isEmpty() ? null : Role.valueOf(last.getRole());
  }

  /** Higher for more access. */
  public static int rank(LastRole last) {
    return rank(role(last));
  }

  public static int rank(@Nullable Role role) {
    return switch (role) {
      case null -> 0;
      case READER -> 1;
      case CONTRIBUTOR -> 2;
      case EDITOR -> 3;
      case OWNER -> 4;
    };
  }
}
