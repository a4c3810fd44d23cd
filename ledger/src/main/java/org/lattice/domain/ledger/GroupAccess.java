package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Limits;
import org.lattice.domain.ledger.GroupRows.Membership;
import org.lattice.domain.proto.GroupsProto.GroupInvitation;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;

/**
 * Through which groups this domain's accounts take part. It keeps what it has read of {@link
 * GroupRows}, so that a member's keystroke reads no row. No log entry is decided by what it keeps.
 */
public final class GroupAccess {
  private static final int MOST_ACCOUNTS = 16_384;
  private static final ByteString MEMBERS = Stored.wrap(GroupRows.spareKey(Keys.GROUP_MEMBER.of()));

  private final String domain;
  private final Store store;
  private final Consumer<Consumer<Ledger.Listener>> announcer;

  /** By account, and then by group of the directory. */
  private final Map<String, Map<String, Membership>> memberships = new LruMap<>(MOST_ACCOUNTS);

  private @Nullable Map<String, GroupRow> published;

  /** Whether any conversation of this shard has ever listed one of this domain's groups. */
  private @Nullable Boolean inUse;

  /** The memberships that the rows being written may begin or end, and whether each holds now. */
  private final Map<Seat, Boolean> touched = new LinkedHashMap<>();

  private record Seat(String group, String address) {}

  /** One conversation's rows. */
  record Known(Map<String, GroupInvitation> invitations, Set<String> banned) {}

  GroupAccess(String domain, Store store, Consumer<Consumer<Ledger.Listener>> announcer) {
    this.domain = domain;
    this.store = store;
    this.announcer = announcer;
  }

  /** The groups that seem to admit an account, be it listed itself or not. */
  public List<String> of(ConversationCopy copy, String address) {
    if (!copy.hasGroups() || Group.is(address) || isBanned(copy, address)) {
      return List.of();
    }
    return standing(
        copy,
        address,
        invitation -> !Blocks.bars(store, address, invitation.getInviter(), Long.MAX_VALUE));
  }

  /** What the host must be told with an author's deltas. It knows of the other groups itself. */
  public List<String> namedOf(ConversationCopy copy, String address) {
    return copy.hasGroups() && !Group.is(address)
        ? standing(copy, address, _ -> true).stream().filter(Group::isNamed).toList()
        : List.of();
  }

  private List<String> standing(
      ConversationCopy copy, String address, Predicate<GroupInvitation> wanted) {
    List<String> groups = new ArrayList<>(2);
    known(copy)
        .invitations()
        .forEach(
            (group, invitation) -> {
              if (groups.size() < Limits.GROUPS_OF_A_DOMAIN
                  && !invitation.getLapsed()
                  && copy.locals.contains(group)
                  && isMember(group, address)
                  && wanted.test(invitation)) {
                groups.add(group);
              }
            });
    return groups;
  }

  /** Whether the account is or was in a group that the conversation has or had. */
  public boolean wasMember(ConversationCopy copy, String address) {
    if (isInUse() && copy.isLocal(address) && !Group.is(address)) {
      for (String group : known(copy).invitations().keySet()) {
        if (membership(group, address) != Membership.NEVER) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether any group of the directory was ever let into the conversation. */
  boolean hadNamed(ConversationCopy copy) {
    return isInUse() && known(copy).invitations().keySet().stream().anyMatch(Group::isNamed);
  }

  /** Whether the group was ever let into the conversation. */
  public boolean wasLetIn(ConversationCopy copy, String group) {
    return known(copy).invitations().containsKey(group);
  }

  public boolean isLetIn(ConversationCopy copy, String group) {
    GroupInvitation invitation = known(copy).invitations().get(group);
    return invitation != null && !invitation.getLapsed();
  }

  public boolean isBanned(ConversationCopy copy, String address) {
    return known(copy).banned().contains(address);
  }

  public boolean isMember(String group, String address) {
    return membership(group, address) == Membership.PRESENT;
  }

  /** False spares a shard in which no group takes part the reading of their rows. */
  public boolean isInUse() {
    if (inUse == null) {
      byte[] table = Keys.GROUP_INVITATION.of();
      boolean[] found = {false};
      store.scanSizes(
          table,
          Keys.end(table),
          (_, _) -> {
            found[0] = true;
            return false;
          });
      inUse = found[0];
    }
    return inUse;
  }

  /** The groups whose conversations are in an account's inbox without its joining them. */
  public List<String> inInboxOf(String address) {
    List<String> groups = new ArrayList<>();
    if (isInUse()) {
      groups.add(Group.all(domain));
      for (String group : published().keySet()) {
        if (Group.isNamed(group) && isMember(group, address)) {
          groups.add(group);
        }
      }
    }
    return groups;
  }

  private Membership membership(String group, String address) {
    return Group.isNamed(group)
        ? memberships
            .computeIfAbsent(address, _ -> HashMap.newHashMap(2))
            .computeIfAbsent(group, _ -> GroupRows.membership(store, group, address))
        : Membership.PRESENT;
  }

  private Map<String, GroupRow> published() {
    if (published == null) {
      published = GroupRows.all(store);
    }
    return published;
  }

  private Known known(ConversationCopy copy) {
    if (copy.groups == null) {
      Map<String, GroupInvitation> invitations = GroupRows.invitations(store, copy.id());
      copy.groups =
          invitations.isEmpty()
              ? new Known(Map.of(), Set.of())
              : new Known(invitations, Set.copyOf(Stored.names(store, Keys.BANNED.of(copy.id()))));
    }
    return copy.groups;
  }

  /**
   * A version gives one of this domain's groups a role. A host has refused what it does not let.
   */
  void noteInvitation(ConversationCopy copy, Version version, String group, boolean wasListed) {
    if (wasListed && GroupRows.isLetIn(store, copy.id(), group)) {
      return;
    }
    String inviter = version.writer().author();
    var row = GroupInvitation.newBuilder().setInviter(inviter).setVersion(version.number());
    byte[] key = Keys.GROUP_INVITATION.of(copy.id(), group);
    byte[] known = store.get(key);
    // A restore may have found this very invitation in old data, from before the inviters changed.
    boolean allowed =
        copy.hosted()
            || GroupRows.mayInvite(store, group, inviter)
            || Arrays.equals(known, row.build().toByteArray());
    if (allowed || known != null) {
      store.write(new Store.Batch().put(key, row.setLapsed(!allowed).build().toByteArray()));
      copy.groups = null;
      inUse = true;
    }
  }

  void noteBan(ConversationCopy copy, Version version, String address, boolean banned) {
    byte[] key = Keys.BANNED.of(copy.id(), address);
    Store.Batch row = new Store.Batch();
    store.write(banned ? row.put(key, Longs.toByteArray(version.number())) : row.delete(key));
    copy.groups = null;
  }

  /** What the lost versions did counts no more. */
  void cut(ConversationCopy copy) {
    Store.Batch rows = new Store.Batch();
    GroupRows.invitations(store, copy.id())
        .forEach(
            (group, invitation) -> {
              if (invitation.getVersion() > copy.version) {
                byte[] row = invitation.toBuilder().setLapsed(true).build().toByteArray();
                rows.put(Keys.GROUP_INVITATION.of(copy.id(), group), row);
              }
            });
    byte[] bans = Keys.BANNED.of(copy.id());
    store.scan(
        bans,
        Keys.end(bans),
        (key, row) -> {
          if (Longs.fromByteArray(row) > copy.version) {
            rows.delete(key);
          }
          return true;
        });
    store.write(rows);
    copy.groups = null;
  }

  /** Comes before a logged row is written. */
  void changing(Row row) {
    ByteString key = row.getKey();
    if (Keys.GROUP.has(key) || Keys.EPOCH.has(key)) {
      published = null;
      memberships.clear();
      if (Keys.GROUP.has(key)) {
        String group = Keys.name(key.toByteArray(), 1);
        announcer.accept(listener -> listener.regrouped(group, null));
      }
    } else if (key.startsWith(MEMBERS) && !published().isEmpty()) {
      byte[] before = store.get(key.toByteArray());
      String id = Keys.name(key.toByteArray(), MEMBERS.size());
      Predicate<GroupRow> concerned = group -> group.getDirectoryId().equals(id);
      changed(before == null ? "" : GroupRows.accountIn(before), concerned);
      changed(GroupRows.accountIn(row.getValue().toByteArray()), concerned);
    } else if (Keys.ACCOUNT.has(key) && !published().isEmpty()) {
      String name = Keys.name(key.toByteArray(), 1);
      String before = GroupRows.userOf(store.get(key.toByteArray()));
      if (!before.equals(GroupRows.userOf(row.getValue().toByteArray()))) {
        changed(name, group -> !before.isEmpty() && !group.getDirectoryId().isEmpty());
      }
    }
  }

  /** Comes after a command's rows are written, since {@link #changing} may have read them. */
  void written(List<Row> rows) {
    if (published != null && rows.stream().map(Row::getKey).anyMatch(Keys.GROUP::has)) {
      published = null;
    }
    // A notice names the group's conversations, so nobody else may get one.
    touched.forEach(
        (seat, was) -> {
          if (was != holds(seat)) {
            announcer.accept(listener -> listener.regrouped(seat.group(), seat.address()));
          }
        });
    touched.clear();
  }

  private boolean holds(Seat seat) {
    return GroupRows.membership(store, seat.group(), seat.address()) == Membership.PRESENT;
  }

  private void changed(String name, Predicate<GroupRow> concerned) {
    if (name.isEmpty()) {
      return;
    }
    String address = name + "@" + domain;
    memberships.remove(address);
    published()
        .forEach(
            (group, row) -> {
              if (concerned.test(row)) {
                touched.computeIfAbsent(new Seat(group, address), this::holds);
              }
            });
  }
}
