package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Resources;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.GroupsProto.GroupRow;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.platform.Store;

/**
 * The {@linkplain Group groups} of this domain that can take part in conversations, and who may add
 * them. A change is in every shard when it completes.
 */
public record PublishedGroups(DomainAccess domain) {
  /** Each page of an inbox asks which of them its account is in. */
  private static final int MOST_GROUPS = 500;

  private static final int MOST_INVITERS = 1000;
  private static final int ROWS_PER_STEP = 128;

  /** Whether a group has members, and can be added. */
  public enum State {
    PUBLISHED,
    WITHDRAWN,
    /** By a restore, until it is published again. */
    SUSPENDED
  }

  /** {@code name} is the directory's, and empty for the groups of everyone. */
  public record Published(String address, String name, List<String> inviters, State state) {}

  public CompletableFuture<List<Published>> all() {
    return domain.read(services -> all(services.ledger()));
  }

  /** Those that an account may add to a conversation. */
  public CompletableFuture<List<Published>> addableBy(String address) {
    return domain.read(
        services ->
            all(services.ledger()).stream()
                .filter(one -> one.state() == State.PUBLISHED)
                .filter(
                    one -> GroupRows.mayInvite(services.ledger().store(), one.address(), address))
                .toList());
  }

  private static List<Published> all(Ledger ledger) {
    if (ledger.format() < GroupRows.FIRST_FORMAT) {
      return List.of();
    }
    Map<String, GroupRow> rows = GroupRows.all(ledger.store());
    rows.putIfAbsent(Group.all(ledger.domain()), GroupRow.getDefaultInstance());
    rows.putIfAbsent(Group.open(ledger.domain()), GroupRow.getDefaultInstance());
    List<Published> all = new ArrayList<>();
    rows.forEach(
        (address, row) -> {
          boolean suspended = Group.isNamed(address) && GroupRows.isSuspended(ledger.store(), row);
          State state = suspended ? State.SUSPENDED : State.PUBLISHED;
          all.add(
              new Published(
                  address,
                  row.getDisplayName(),
                  row.getInvitersCount() == 0 ? List.of(ledger.domain()) : row.getInvitersList(),
                  row.getWithdrawn() ? State.WITHDRAWN : state));
        });
    return all;
  }

  /**
   * Completes with the group's address. What is null stays as it was.
   *
   * @param directoryName the display name of the directory's group, which a new name needs
   * @param inviters addresses and domains
   */
  public CompletableFuture<String> publish(
      String name, @Nullable String directoryName, @Nullable List<String> inviters) {
    String address = address(name);
    checkArgument(
        directoryName == null || Group.isNamed(address), "%s is no group of a directory.", name);
    checkArgument(
        inviters == null
            || (inviters.size() <= MOST_INVITERS
                && inviters.stream().allMatch(one -> Names.isAddress(one) || Names.isDomain(one))),
        "The inviters are at most %s addresses and domains.",
        MOST_INVITERS);
    return AccountLog.change(
            domain,
            change -> {
              GroupRow.Builder row = rowOf(change, address).clearWithdrawn();
              if (Group.isNamed(address)) {
                bind(change, row, directoryName);
              }
              if (inviters != null) {
                row.clearInviters().addAllInviters(inviters);
              }
              write(change, address, row);
              return row.getDirectoryId();
            })
        .thenCompose(
            id -> id.isEmpty() ? completedFuture(true) : spread(id, Keys.GROUP_MEMBER.of(id)))
        .thenApply(_ -> address);
  }

  /**
   * Nobody can add it any more, and one of the directory loses its members. Completes with false if
   * there is no such group.
   */
  public CompletableFuture<Boolean> withdraw(String name) {
    String address = address(name);
    return AccountLog.change(
        domain,
        change -> {
          GroupRow.Builder row = rowOf(change, address);
          boolean exists = !Group.isNamed(address) || !row.getDirectoryId().isEmpty();
          if (exists) {
            write(change, address, row.setWithdrawn(true));
          }
          return exists;
        });
  }

  private String address(String name) {
    String own = domain.settings().domain();
    return name.equals(Group.ALL) || name.equals(Group.OPEN)
        ? name + "@" + own
        : Group.named(name, own);
  }

  private GroupRow.Builder rowOf(AccountChange change, String address) {
    if (ledger().format() < GroupRows.FIRST_FORMAT) {
      throw new AccountConflictException("The operator must first run lattice finish-upgrade.");
    }
    byte[] row = change.read(Keys.GROUP.of(address));
    return row == null ? GroupRow.newBuilder() : Stored.parse(GroupRow.parser(), row).toBuilder();
  }

  /** A name keeps its group for good, or conversations that list it would go to other people. */
  private void bind(AccountChange change, GroupRow.Builder row, @Nullable String directoryName) {
    String id = row.getDirectoryId();
    if (id.isEmpty()) {
      checkArgument(directoryName != null, "Say which group of the directory it is.");
      checkArgument(
          GroupRows.all(ledger().store()).size() < MOST_GROUPS,
          "At most %s groups can be published.",
          MOST_GROUPS);
    }
    if (directoryName != null) {
      byte[] named =
          change.read(Resources.GROUPS.prefix(new Resources.Term("displayName", directoryName)));
      checkArgument(named != null, "The directory has no group %s.", directoryName);
      id = new String(named, UTF_8);
    }
    ResourceRow group = Resources.GROUPS.find(change::read, id);
    if (group == null || !(row.getDirectoryId().isEmpty() || row.getDirectoryId().equals(id))) {
      throw new AccountConflictException(
          "That name stands for another group, or one that is deleted. Choose a new name.");
    }
    row.setDirectoryId(id).setDisplayName(group.getName()).setSetup(Epochs.setup(ledger().store()));
  }

  private void write(AccountChange change, String address, GroupRow.Builder row) {
    change.write(Stored.put(Keys.GROUP.of(address), row.build().toByteString()));
    change.write(AccountRows.sweep(address, ledger().appliedIndex()));
  }

  /** Writes again those members whom releases before 0.5.0 gave only to the root. */
  private CompletableFuture<Boolean> spread(String id, byte[] from) {
    return AccountLog.change(
            domain,
            change -> {
              Store store = ledger().store();
              List<byte[]> keys = new ArrayList<>();
              store.scan(
                  from,
                  Keys.end(Keys.GROUP_MEMBER.of(id)),
                  (key, _) -> keys.add(key) && keys.size() < ROWS_PER_STEP);
              for (byte[] key : keys) {
                byte[] name = store.get(GroupRows.spareKey(key)) == null ? change.read(key) : null;
                if (name != null) {
                  change.write(Stored.put(key, Stored.wrap(name)));
                }
              }
              if (keys.size() == ROWS_PER_STEP) {
                change.letShardsLag();
              }
              return keys;
            })
        .thenCompose(
            keys ->
                keys.size() < ROWS_PER_STEP
                    ? completedFuture(true)
                    : spread(id, Keys.next(keys.getLast())));
  }

  private Ledger ledger() {
    return requireNonNull(domain.services()).ledger();
  }
}
