package org.lattice.domain.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Spares;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.PastMembers;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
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

  static AccountChange begin(Services services) {
    return new AccountChange(services.ledger().store(), services.loop().wallMillis());
  }

  /** Says whether the writes took effect. By then no node takes a delta over an ended token. */
  static CompletableFuture<Boolean> commit(Services services, AccountChange change) {
    Ledger ledger = services.ledger();
    for (String name : change.restated()) {
      change.write(AccountRows.sweep(name + "@" + ledger.domain(), ledger.appliedIndex()));
    }
    if (ledger.format() >= PastMembers.FIRST_FORMAT) {
      for (Row row : change.command().getRows().getRowsList()) {
        PastMembers.rowsFor(ledger.store(), row).forEach(change::write);
      }
    }
    Spares.addTo(change);
    Command command = change.command();
    boolean outlast = change.awaitsEarlierLeaders();
    CompletableFuture<Boolean> logged =
        command.getRows().getRowsCount() == 0 && !outlast
            ? completedFuture(true)
            : services.leadership().attempt(command);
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
