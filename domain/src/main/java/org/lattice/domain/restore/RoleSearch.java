package org.lattice.domain.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.host.Lowerings;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.WithdrawalsProto.LastRole;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;

/**
 * Finds who lost a role in the part of an old hosted history that the backup lacks, in case that
 * part cannot be appended. Setting a control or hiding the past counts {@linkplain
 * Lowerings#isSwitch as a removal}.
 */
final class RoleSearch {
  /** Only a change whose answer was still on its way is sent again. */
  private static final int MOST_OVERTAKEN = 16;

  /** One is enough to name the others again. */
  private static final int MOST_HEIRS = 16;

  private final Map<String, Role> roles = new TreeMap<>();
  private final Set<String> everOwners = new HashSet<>();
  private final Set<String> switches = new HashSet<>();
  private final Set<String> lowered = new HashSet<>();

  /** By address, the changes that the other history lacks. */
  private final Map<String, List<Change>> changes = new TreeMap<>();

  private record Change(LastRole role, int rankBefore, long timeMillis) {
    int rank() {
      return Lowerings.rank(role);
    }
  }

  private RoleSearch() {}

  /** {@code earlier} says that the backup's epoch descends from that of the old data. */
  static void run(
      String domain,
      Store restored,
      Store old,
      boolean earlier,
      Predicate<String> which,
      Consumer<Withdrawal.Participant> found) {
    for (String id : Stored.names(old, Keys.CONVERSATION.of())) {
      if (!Names.isHostedBy(id, domain)
          || !which.test(id)
          || onlyAddsText(old, id, OldVersions.row(restored, id))) {
        continue;
      }
      List<Version> history = OldVersions.find(old, id, 0, RoleSearch::changesAccess);
      List<Version> backedUp = OldVersions.find(restored, id, 0, RoleSearch::changesAccess);
      RoleSearch search = of(history, backedUp);
      if (earlier) {
        RoleSearch since = of(backedUp, history);
        search.lowered.removeIf(address -> search.beganAgain(address, since));
      }
      for (String address : search.lowered) {
        LastRole.Builder last = search.last(address, domain);
        last.setCreation(origin(history.getFirst().entry().delta()));
        found.accept(Withdrawal.Participant.newBuilder().setConversation(id).setLast(last).build());
      }
    }
  }

  private static RoleSearch of(List<Version> history, List<Version> other) {
    Set<ByteString> shared = other.stream().map(Version::hash).collect(toSet());
    RoleSearch search = new RoleSearch();
    history.forEach(version -> search.read(version, !shared.contains(version.hash())));
    return search;
  }

  /**
   * Whether a later epoch took as much away, and then gave more by a change that was not merely
   * sent again. An operator may have gone back to the old disks, so the clocks must agree.
   */
  private boolean beganAgain(String address, RoleSearch since) {
    List<Change> own = requireNonNull(changes.get(address));
    Change ended = own.getLast();
    Set<LastRole.Origin> known = own.stream().map(one -> one.role.getChange()).collect(toSet());
    return since.changes.getOrDefault(address, List.of()).stream()
        .dropWhile(one -> one.rank() >= one.rankBefore || one.rank() > ended.rank())
        .anyMatch(
            one ->
                one.rank() > one.rankBefore
                    && one.timeMillis > ended.timeMillis
                    && !known.contains(one.role.getChange()));
  }

  private void read(Version version, boolean lost) {
    for (Op op : version.entry().delta().ops()) {
      if (op instanceof Op.SetParticipant(String address, Role role)) {
        set(address, role, version, lost);
      } else if (op instanceof Op.RemoveParticipant(String address)) {
        set(address, null, version, lost);
      } else if (op instanceof Op.SetAttribute set && Lowerings.isSwitch(set.key())) {
        turn(set.key(), !set.value().isEmpty(), version, lost);
      }
    }
    HistoryChoice choice = HistoryChoice.in(version.entry().ops(), version.writer().author());
    if (choice != null) {
      turn(Lowerings.HIDING, choice == HistoryChoice.HIDDEN, version, lost);
    }
  }

  private void turn(String subject, boolean on, Version version, boolean lost) {
    if (switches.add(subject)) {
      roles.put(subject, Role.READER);
    }
    set(subject, on ? null : Role.READER, version, lost);
  }

  /** Listing a group's member is the only way to give them less than the group has. */
  private @Nullable Role mostAsMember(String address) {
    return Group.is(address) || Lowerings.isSwitch(address)
        ? null
        : roles.entrySet().stream()
            .filter(one -> Group.is(one.getKey()))
            .filter(group -> Names.isAt(address, Names.domainOf(group.getKey())))
            .map(Map.Entry::getValue)
            .max(Comparator.naturalOrder())
            .orElse(null);
  }

  private void set(String address, @Nullable Role role, Version version, boolean lost) {
    Role before = role == null ? roles.remove(address) : roles.put(address, role);
    if (role == Role.OWNER) {
      everOwners.add(address);
    }
    if (lost) {
      before = before == null && role != null ? mostAsMember(address) : before;
      LastRole.Builder change =
          LastRole.newBuilder().setAddress(address).setChange(origin(version.entry().delta()));
      change.setRole(role == null ? "" : role.name());
      changes
          .computeIfAbsent(address, _ -> new ArrayList<>())
          .add(new Change(change.build(), Lowerings.rank(before), version.entry().timeMillis()));
      if (Lowerings.rank(role) < Lowerings.rank(before)) {
        lowered.add(address);
      }
    }
  }

  private LastRole.Builder last(String address, String domain) {
    List<LastRole> all = requireNonNull(changes.get(address)).stream().map(Change::role).toList();
    LastRole last = all.getLast();
    LastRole.Builder whole = last.toBuilder();
    all.reversed().stream()
        .filter(earlier -> Lowerings.rank(earlier) > Lowerings.rank(last))
        .filter(earlier -> !earlier.getChange().equals(last.getChange()))
        .limit(MOST_OVERTAKEN)
        .forEach(earlier -> whole.addOvertaken(earlier.getChange()));
    if (everOwners.contains(address) && roles.get(address) != Role.OWNER) {
      roles.keySet().stream()
          .filter(one -> roles.get(one) == Role.OWNER)
          .sorted(Comparator.comparing(owner -> !Names.isAt(owner, domain)))
          .limit(MOST_HEIRS)
          .forEach(whole::addHeirs);
    }
    return whole;
  }

  /** Spares most histories being read from the start. */
  private static boolean onlyAddsText(Store old, String id, ConversationRow backedUp) {
    if (backedUp.getHash().equals(OldVersions.row(old, id).getHash())) {
      return true;
    }
    Predicate<Version> isHead = version -> version.hash().equals(backedUp.getHash());
    List<Version> rest =
        OldVersions.find(old, id, backedUp.getVersion(), isHead.or(RoleSearch::changesAccess));
    return !rest.isEmpty() && isHead.test(rest.getLast());
  }

  private static boolean changesAccess(Version version) {
    return !version.entry().delta().ops().stream().allMatch(RoleSearch::leavesAccess);
  }

  private static boolean leavesAccess(Op op) {
    return !Controls.changesAccess(op)
        && !(op instanceof Op.SetAttribute set && Lowerings.isSwitch(set.key()));
  }

  private static LastRole.Origin origin(Delta delta) {
    return LastRole.Origin.newBuilder()
        .setAuthor(delta.writer().author())
        .setWriter(delta.writer().id())
        .setNumber(delta.number())
        .build();
  }
}
