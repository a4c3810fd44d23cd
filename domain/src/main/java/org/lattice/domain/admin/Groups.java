package org.lattice.domain.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Resources;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.platform.Store;

/**
 * Who is in the groups that provisioning has made. A group gives no access until it is {@linkplain
 * PublishedGroups published}.
 */
public final class Groups {
  private static final int ROWS_PER_STEP = 128;

  private final DomainAccess domain;

  /** A user, by their resource's id and their account's name. */
  public record Member(String id, String name, String displayName, boolean disabled) {}

  public Groups(DomainAccess domain) {
    this.domain = domain;
  }

  /** At most so many of those who are wanted. */
  public CompletableFuture<List<Member>> members(
      String group, Predicate<Member> wanted, int limit) {
    List<Member> members = new ArrayList<>();
    return walk(
            group,
            (accounts, row) -> {
              AccountRow account = accounts.get(row.getValue());
              var member =
                  new Member(
                      row.getKey(),
                      row.getValue(),
                      account.getDisplayName(),
                      account.getDisabled());
              // A deleted user leaves their rows behind.
              if (account.getResource().equals(member.id()) && wanted.test(member)) {
                members.add(member);
              }
              return members.size() < limit;
            })
        .thenApply(_ -> members);
  }

  /** Each user's account, by id. Fails with IllegalArgumentException at an unknown one. */
  public CompletableFuture<Map<String, String>> accountsOf(Set<String> ids) {
    Map<String, String> names = new LinkedHashMap<>();
    Iterator<String> left = ids.iterator();
    return domain.readInSteps(
        (services, result) -> {
          for (int i = 0; i < ROWS_PER_STEP && left.hasNext(); i++) {
            String id = left.next();
            var user = Resources.USERS.find(services.ledger().store()::get, id);
            if (user == null) {
              result.completeExceptionally(
                  new IllegalArgumentException("The member " + id + " is no user's id."));
              return;
            }
            names.put(id, user.getName());
          }
          if (!left.hasNext()) {
            result.complete(names);
          }
        });
  }

  /**
   * Follows the writing of the group's row. Many changes take several log entries, so a failure may
   * leave some of them made.
   */
  public CompletableFuture<Void> change(
      ResourceRow group, Map<String, String> added, Collection<String> removed) {
    return change(group.getId(), group, added, removed);
  }

  private CompletableFuture<Void> change(
      String group,
      @Nullable ResourceRow written,
      Map<String, String> added,
      Collection<String> removed) {
    Iterator<Row> rows =
        Iterators.concat(
            removed.stream().map(id -> Stored.delete(Keys.GROUP_MEMBER.of(group, id))).iterator(),
            added.entrySet().stream()
                .map(
                    one ->
                        Stored.put(
                            Keys.GROUP_MEMBER.of(group, one.getKey()),
                            ByteString.copyFromUtf8(one.getValue())))
                .iterator());
    return write(group, written, Iterators.partition(rows, ROWS_PER_STEP));
  }

  /** Leaves the group with exactly these, and writes only what differs. */
  public CompletableFuture<Void> replace(ResourceRow group, Map<String, String> members) {
    return replace(group.getId(), group, members);
  }

  private CompletableFuture<Void> replace(
      String group, @Nullable ResourceRow written, Map<String, String> members) {
    Map<String, String> added = new LinkedHashMap<>(members);
    List<String> removed = new ArrayList<>();
    return walk(group, (_, row) -> added.remove(row.getKey()) != null || removed.add(row.getKey()))
        .thenCompose(_ -> change(group, written, added, removed));
  }

  /** Returns whether there was such a group. */
  public CompletableFuture<Boolean> remove(String group) {
    return AccountLog.change(domain, change -> Resources.GROUPS.remove(change, group))
        .thenCompose(found -> replace(group, null, Map.of()).thenApply(_ -> found));
  }

  private CompletableFuture<Void> write(
      String group, @Nullable ResourceRow written, Iterator<List<Row>> entries) {
    List<Row> rows = Iterators.getNext(entries, List.of());
    Function<AccountChange, Boolean> fill =
        change -> {
          // Every later call rewrites this row. Until one has, this call is never too late.
          if (!Objects.equals(
              asSent(Resources.GROUPS.find(change::read, group)), asSent(written))) {
            domain.requireCaller();
          }
          rows.forEach(change::write);
          if (entries.hasNext()) {
            change.letShardsLag();
          }
          return true;
        };
    return domain
        .call(services -> AccountLog.change(services, fill))
        .thenCompose(
            _ -> entries.hasNext() ? write(group, written, entries) : completedFuture(null));
  }

  private static Optional<ResourceRow> asSent(@Nullable ResourceRow group) {
    return Optional.ofNullable(group).map(row -> row.toBuilder().clearIndexKeys().build());
  }

  /** Visits each row's id and account, while the visitor returns true. */
  private CompletableFuture<Boolean> walk(
      String group, BiPredicate<AccountRows, Map.Entry<String, String>> visitor) {
    byte[] prefix = Keys.GROUP_MEMBER.of(group);
    List<Map.Entry<String, String>> step = new ArrayList<>();
    return domain.readInSteps(
        (services, result) -> {
          Store store = services.ledger().store();
          byte[] last =
              step.isEmpty() ? prefix : Keys.GROUP_MEMBER.of(group, step.getLast().getKey());
          step.clear();
          store.scan(
              Keys.next(last),
              Keys.end(prefix),
              (key, name) ->
                  step.add(Map.entry(Keys.name(key, prefix.length), new String(name, UTF_8)))
                      && step.size() < ROWS_PER_STEP);
          AccountRows accounts = new AccountRows(store);
          if (!step.stream().allMatch(row -> visitor.test(accounts, row))
              || step.size() < ROWS_PER_STEP) {
            result.complete(true);
          }
        });
  }
}
