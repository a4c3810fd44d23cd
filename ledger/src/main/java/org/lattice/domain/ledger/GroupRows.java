package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.proto.GroupsProto.GroupInvitation;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * The stored facts about this domain's {@linkplain Group groups}, for any thread. Every shard has
 * the directory's members among its {@link Keys#SPARE} rows. See journal/groups.md.
 */
public final class GroupRows {
  public static final int FIRST_FORMAT = 6;

  /** Open conversations, by one account in one shard. */
  public static final int MOST_JOINED = 1000;

  private static final int ROWS_PER_READ = 256;

  enum Membership {
    NEVER,
    FORMER,
    PRESENT
  }

  private GroupRows() {}

  /** Those about which the operator has decided something, by address. */
  public static Map<String, GroupRow> all(Store store) {
    Map<String, GroupRow> groups = new TreeMap<>();
    store.scan(
        Keys.GROUP.of(),
        Keys.end(Keys.GROUP.of()),
        (key, row) -> {
          groups.put(Keys.name(key, 1), Stored.parse(GroupRow.parser(), row));
          return true;
        });
    return groups;
  }

  /** Null for a group of the directory that was never published. */
  public static @Nullable GroupRow find(Store store, String group) {
    byte[] row = store.get(Keys.GROUP.of(group));
    if (row == null) {
      return Group.isNamed(group) ? null : GroupRow.getDefaultInstance();
    }
    return Stored.parse(GroupRow.parser(), row);
  }

  public static boolean exists(Store store, String group) {
    GroupRow row = find(store, group);
    return row != null && !(Group.isNamed(group) && row.getWithdrawn());
  }

  public static boolean mayInvite(Store store, String group, String inviter) {
    GroupRow row = find(store, group);
    if (row == null || row.getWithdrawn()) {
      return false;
    }
    List<String> allowed =
        row.getInvitersCount() == 0 ? List.of(Names.domainOf(group)) : row.getInvitersList();
    return allowed.contains(inviter) || allowed.contains(Names.domainOf(inviter));
  }

  /** Whether a restore may have brought back the group's leavers. */
  public static boolean isSuspended(Store store, GroupRow named) {
    return named.getSetup() != Epochs.setup(store);
  }

  /** Of one of this domain's groups. Only its tokens keep a disabled account out. */
  static Membership membership(Store store, String group, String address) {
    if (!Names.isAt(address, Names.domainOf(group))) {
      return Membership.NEVER;
    }
    if (!Group.isNamed(group)) {
      return Membership.PRESENT;
    }
    GroupRow row = find(store, group);
    String name = address.substring(0, address.indexOf('@'));
    String user = userOf(store.get(Keys.ACCOUNT.of(name)));
    byte[] spare =
        row == null || user.isEmpty()
            ? null
            : store.get(spareKey(Keys.GROUP_MEMBER.of(row.getDirectoryId(), user)));
    if (row == null || spare == null) {
      return Membership.NEVER;
    }
    return name.equals(accountIn(spare)) && !row.getWithdrawn() && !isSuspended(store, row)
        ? Membership.PRESENT
        : Membership.FORMER;
  }

  /** By group. */
  static Map<String, GroupInvitation> invitations(Store store, String conversation) {
    Map<String, GroupInvitation> all = new TreeMap<>();
    byte[] prefix = Keys.GROUP_INVITATION.of(conversation);
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, row) -> {
          all.put(Keys.name(key, prefix.length), Stored.parse(GroupInvitation.parser(), row));
          return true;
        });
    return all;
  }

  public static boolean isLetIn(Store store, String conversation, String group) {
    byte[] row = store.get(Keys.GROUP_INVITATION.of(conversation, group));
    return row != null && !Stored.parse(GroupInvitation.parser(), row).getLapsed();
  }

  /** Tests whether an account blocks whoever last added the group, which hides the conversation. */
  static Predicate<String> blockers(Store store, String conversation, String group) {
    byte[] row = store.get(Keys.GROUP_INVITATION.of(conversation, group));
    String inviter = row == null ? null : Stored.parse(GroupInvitation.parser(), row).getInviter();
    return address -> inviter != null && Blocks.bars(store, address, inviter, Long.MAX_VALUE);
  }

  public static boolean mayJoinMore(Store store, String address) {
    return Stored.names(store, Keys.OPEN_JOINED.of(address)).size() < MOST_JOINED;
  }

  public static boolean hasJoined(Store store, String address, String conversation) {
    return store.get(Keys.OPEN_JOINED.of(address, conversation)) != null;
  }

  /** What puts an open conversation into an account's inbox, or takes it out. */
  public static List<Row> joining(String address, String conversation, boolean joined) {
    return List.of(
            Keys.OPEN_JOINED.of(address, conversation), Keys.OPEN_JOINER.of(conversation, address))
        .stream()
        .map(key -> joined ? Stored.put(key, Stored.wrap(Keys.NOTHING)) : Stored.delete(key))
        .toList();
  }

  /**
   * Those who may have a conversation in their inboxes through a group, and perhaps a few more. It
   * reads only as far as it is asked.
   */
  public static Iterator<String> audience(Store store, String group, String conversation) {
    GroupRow row = find(store, group);
    byte[] prefix;
    if (Group.isNamed(group)) {
      prefix = spareKey(Keys.GROUP_MEMBER.of(row == null ? "" : row.getDirectoryId()));
    } else {
      prefix = Group.isOpen(group) ? Keys.OPEN_JOINER.of(conversation) : Keys.ACCOUNT.of();
    }
    String suffix = Group.isOpen(group) ? "" : "@" + Names.domainOf(group);
    return new AbstractIterator<>() {
      private final Queue<String> read = new ArrayDeque<>();
      private byte[] from = prefix;

      @Override
      protected @Nullable String computeNext() {
        if (read.isEmpty()) {
          store.scan(from, Keys.end(prefix), this::take);
        }
        return read.isEmpty() ? endOfData() : read.remove();
      }

      private boolean take(byte[] key, byte[] value) {
        from = Keys.next(key);
        String name = Group.isNamed(group) ? accountIn(value) : Keys.name(key, prefix.length);
        if (!name.isEmpty()) {
          read.add(name + suffix);
        }
        return read.size() < ROWS_PER_READ;
      }
    };
  }

  public static byte[] spareKey(byte[] key) {
    return Keys.SPARE.of(Stored.wrap(key));
  }

  /** The name in a member's spare row. Empty once they have left. */
  static String accountIn(byte[] spare) {
    return Stored.parse(Row.parser(), spare).getValue().toString(UTF_8);
  }

  /** An account's id in the directory, or nothing. */
  static String userOf(byte @Nullable [] account) {
    return account == null ? "" : Stored.parse(AccountRow.parser(), account).getResource();
  }
}
