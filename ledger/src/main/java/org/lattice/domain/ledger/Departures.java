package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.Roster;
import org.lattice.document.Standing;
import org.lattice.protocol.Version;

/**
 * Deltas by which a new writer only leaves. The last owner cannot go, so theirs first makes an
 * <i>heir</i> owner.
 */
public final class Departures {
  private Departures() {}

  public static boolean is(Delta delta) {
    return endsByLeaving(delta) && (delta.ops().size() == 1 || heirOf(delta) != null);
  }

  static List<Op> ops(String address, @Nullable String heir) {
    Op leave = new Op.RemoveParticipant(address);
    return heir == null
        ? List.of(leave)
        : List.of(RoleChangeMark.OP, new Op.SetParticipant(heir, Role.OWNER), leave);
  }

  /** Null unless the delta is a departure with one. */
  static @Nullable String heirOf(Delta delta) {
    List<Op> ops = delta.ops().stream().filter(op -> !op.equals(RoleChangeMark.OP)).toList();
    return endsByLeaving(delta)
            && ops.size() == 2
            && ops.getFirst() instanceof Op.SetParticipant(String heir, Role role)
            && role == Role.OWNER
        ? heir
        : null;
  }

  /**
   * Those who could take over from an owner: the highest role first, and in it the creator. Held
   * changes of role count. Accounts that this domain has disabled come last.
   */
  public static Stream<String> heirs(Ledger ledger, Roster roster, String owner) {
    ConversationCopy copy = ledger.conversation(roster.id());
    String creator = deltaAt(ledger, copy, 1).writer().author();
    Map<String, Role> coming = rolesOnceSaved(copy.outbox(), roster);
    return roster.participants().keySet().stream()
        .filter(
            other ->
                !other.equals(owner) && !Group.is(other) && !roster.absent().containsKey(other))
        .sorted(
            Comparator.comparing((String other) -> !isDisabled(ledger, copy, other))
                .thenComparing(other -> coming.getOrDefault(other, Role.READER))
                .thenComparing(other -> requireNonNull(roster.role(other)))
                .thenComparing(creator::equals)
                .reversed())
        .filter(
            other ->
                copy.outbox().removersOf(other).stream()
                    .noneMatch(author -> mayRemove(roster, author, other)));
  }

  private static Map<String, Role> rolesOnceSaved(Outbox outbox, Roster roster) {
    Map<String, Role> roles = new HashMap<>(roster.participants());
    for (Delta held : outbox.changes()) {
      for (Op op : held.ops()) {
        Role actor = roles.get(held.writer().author());
        if (op instanceof Op.SetParticipant(String address, Role role)
            && mayManage(actor, roles.get(address))
            && mayManage(actor, role)) {
          roles.put(address, role);
        }
      }
    }
    return roles;
  }

  private static boolean isDisabled(Ledger ledger, ConversationCopy copy, String address) {
    return copy.isLocal(address) && ledger.invitations().standing(address) == Standing.DISABLED;
  }

  private static boolean mayRemove(Roster roster, String author, String other) {
    return author.equals(other) || mayManage(roster.role(author), roster.role(other));
  }

  public static boolean mayManage(@Nullable Role actor, @Nullable Role role) {
    return actor == Role.OWNER || (actor == Role.EDITOR && role != Role.OWNER);
  }

  public static Delta deltaAt(Ledger ledger, ConversationCopy copy, long version) {
    return versionAt(ledger, copy, version).entry().delta();
  }

  public static Version versionAt(Ledger ledger, ConversationCopy copy, long version) {
    return ledger.histories().after(copy, version - 1).versionsAfter(version - 1).getFirst();
  }

  private static boolean endsByLeaving(Delta delta) {
    return delta.number() == 1
        && !delta.ops().isEmpty()
        && delta.ops().getLast() instanceof Op.RemoveParticipant(String address)
        && address.equals(delta.writer().author());
  }
}
