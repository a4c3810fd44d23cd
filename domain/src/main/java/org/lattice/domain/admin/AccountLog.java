package org.lattice.domain.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Spares;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** The one way by which changes to accounts and tokens reach the log. */
public final class AccountLog {

  private AccountLog() {}

  /**
   * Fills in a change from the latest commit, and again until one takes effect or its caller has
   * gone.
   */
  public static <T> CompletableFuture<T> change(
      DomainAccess domain, Function<AccountChange, T> fill) {
    return domain.call(
        services ->
            change(
                services,
                change -> {
                  domain.requireCaller();
                  return fill.apply(change);
                }));
  }

  /** The same, for a change that undoes no other however late it comes. */
  public static <T> CompletableFuture<T> change(
      Services services, Function<AccountChange, T> fill) {
    return services
        .calls()
        .read(() -> begin(services))
        .thenCompose(
            change -> {
              T result = fill.apply(change);
              return commit(services, change)
                  .thenCompose(done -> done ? completedFuture(result) : change(services, fill));
            });
  }

  /** For a change that release 0.3.0 would misread: it lets no token expire, and keeps no index. */
  static <T> CompletableFuture<T> changeOnceUpgraded(
      DomainAccess domain, Function<AccountChange, T> fill) {
    return change(
        domain,
        change -> {
          if (requireNonNull(domain.services()).ledger().format()
              < AccountRows.FORMAT_WITH_PEOPLE) {
            throw new AccountConflictException(
                "The operator must first run lattice finish-upgrade.");
          }
          return fill.apply(change);
        });
  }

  static AccountChange begin(Services services) {
    return new AccountChange(services.ledger().store(), services.loop().wallMillis());
  }

  /** Says whether the writes took effect. By then no node takes a delta over an ended token. */
  static CompletableFuture<Boolean> commit(Services services, AccountChange change) {
    Ledger ledger = services.ledger();
    for (String name : change.restated()) {
      change.write(AccountRows.sweep(name + "@" + ledger.domain(), ledger.appliedIndex()));
    }
    if (ledger.format() >= Spares.FIRST_FORMAT) {
      Spares.addTo(change);
    }
    Command command = change.command();
    boolean outlast = change.awaitsEarlierLeaders();
    CompletableFuture<Boolean> logged =
        command.getRows().getRowsCount() == 0 && !outlast
            ? completedFuture(true)
            : services.leadership().offer(command);
    return logged.thenCompose(
        done -> {
          if (!done || !change.awaitsEveryShard()) {
            return completedFuture(done);
          }
          CompletableFuture<Void> everywhere =
              change.awaitsNoOtherShard()
                  ? completedFuture(null)
                  : services.sharedAccounts().reachEveryShard(outlast);
          return (outlast
                  ? everywhere.thenCompose(_ -> services.outlastEarlierLeaders())
                  : everywhere)
              .thenApply(_ -> true);
        });
  }
}
