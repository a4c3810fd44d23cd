package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * Through which groups a person could ever read: the one question of holds, discovery and erasing
 * by person. Where that cannot be known it errs towards yes, so it must decide no access.
 *
 * <p>{@link Keys#EVER_MEMBER} has each joining from format 7 on. Earlier ones are known only by the
 * user's id in the directory, so they are stored just before the account forgets that id.
 */
public final class PastMembers {
  public static final int FIRST_FORMAT = 7;

  /** In place of a group: no deletion before format 7 has left this account's rows incomplete. */
  private static final String COMPLETE = "";

  private PastMembers() {}

  /** Tests one of this domain's groups, for one of its accounts. */
  static Predicate<String> wasIn(Store store, String address) {
    Predicate<String> joined = joined(store, address.substring(0, address.indexOf('@')));
    return group -> {
      GroupRow row = GroupRows.find(store, group);
      return row != null && (!Group.isNamed(group) || joined.test(row.getDirectoryId()));
    };
  }

  /** The same as a list. */
  public static List<String> groupsOf(Store store, String address) {
    String domain = Names.domainOf(address);
    List<String> groups = new ArrayList<>(List.of(Group.all(domain), Group.open(domain)));
    GroupRows.all(store).keySet().stream()
        .filter(Group::isNamed)
        .filter(wasIn(store, address))
        .forEach(groups::add);
    return groups;
  }

  /** What must be written together with a row that the store does not have yet. */
  public static List<Row> rowsFor(Store store, Row write) {
    boolean joins = Keys.GROUP_MEMBER.has(write.getKey());
    if (!write.hasValue() || !(joins || Keys.ACCOUNT.has(write.getKey()))) {
      return List.of();
    }
    String subject = Keys.name(write.getKey().toByteArray(), 1);
    if (joins) {
      return List.of(row(write.getValue().toStringUtf8(), subject));
    }
    AccountRow before = account(store, subject);
    AccountRow after = Stored.parse(AccountRow.parser(), write.getValue().toByteArray());
    return before == null || Clues.of(before).equals(Clues.of(after))
        ? List.of()
        : rowsOf(store, GroupRows.all(store), subject);
  }

  /** Rows that say all that a store of any format knows of an account, for those groups. */
  public static List<Row> rowsOf(Store store, Map<String, GroupRow> published, String name) {
    List<Row> rows = new ArrayList<>(List.of(row(name, COMPLETE)));
    joinings(store, published, name).forEach(rows::add);
    return rows;
  }

  /** The same, without saying that they are all. */
  public static Stream<Row> joinings(Store store, Map<String, GroupRow> groups, String name) {
    return groups.values().stream()
        .map(GroupRow::getDirectoryId)
        .filter(id -> !id.isEmpty())
        .filter(joined(store, name))
        .map(id -> row(name, id));
  }

  /** Tests a group's id in the directory. */
  private static Predicate<String> joined(Store store, String name) {
    // A restore may have lost the account, and kept its rows.
    Clues clues =
        Clues.of(requireNonNullElse(account(store, name), AccountRow.getDefaultInstance()));
    List<String> users = usersWith(store, clues.leftAs());
    if (users.isEmpty() && clues.mayBeDeleted() && !has(store, name, COMPLETE)) {
      return _ -> true;
    }
    if (!clues.user().isEmpty()) {
      users.add(clues.user());
    }
    return group ->
        has(store, name, group)
            || users.stream()
                .map(user -> GroupRows.spareKey(Keys.GROUP_MEMBER.of(group, user)))
                .anyMatch(key -> store.get(key) != null);
  }

  /** The ids of all who ever had this externalId, since a deleted row leaves its spare. */
  private static List<String> usersWith(Store store, String externalId) {
    List<String> ids = new ArrayList<>();
    if (!externalId.isEmpty()) {
      byte[] prefix =
          GroupRows.spareKey(
              ResourceIndex.prefix(ResourceIndex.USERS, ResourceIndex.EXTERNAL_ID, externalId));
      store.scanSizes(
          prefix,
          Keys.end(prefix),
          (key, _) -> ids.add(Stored.wrap(key).substring(prefix.length).toStringUtf8()));
    }
    return ids;
  }

  /** What an account's row says of the users that it has been. A deleted one may be enabled. */
  private record Clues(String user, String leftAs, boolean mayBeDeleted) {
    static Clues of(AccountRow row) {
      boolean deleted = row.getResource().isEmpty() && (row.getDeactivated() || row.getLeft());
      return new Clues(row.getResource(), row.getLeftAs(), deleted || row.hasEnabled());
    }
  }

  private static @Nullable AccountRow account(Store store, String name) {
    byte[] row = store.get(Keys.ACCOUNT.of(name));
    return row == null ? null : Stored.parse(AccountRow.parser(), row);
  }

  private static boolean has(Store store, String name, String group) {
    return store.get(Keys.EVER_MEMBER.of(name, group)) != null;
  }

  private static Row row(String name, String group) {
    return Stored.put(Keys.EVER_MEMBER.of(name, group), Stored.wrap(Keys.NOTHING));
  }
}
