package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.call.EndedTokenException;
import org.lattice.domain.call.OversizedException;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.text.PersonNames;

/** This domain's users. Bad arguments throw {@link IllegalArgumentException}. */
public final class Accounts {
  public static final int MOST_PER_CALL = 10_000;

  static final int ACCOUNTS_PER_STEP = 64;

  private final DomainAccess domain;

  /** The token for which it acts, or null for the operator. */
  private final @Nullable String bearer;

  /**
   * An account as it was at some moment.
   *
   * @param passwordHash null for an account that signs in only by token
   * @param disabled also true while it is locked
   * @param locked a restore could not tell whether its access has ended
   * @param generation rises when its password changes or it is disabled, which ends every token
   * @param passwordReceipt of the call with which its user set the password, or empty
   */
  public record Account(
      String name,
      @Nullable String passwordHash,
      boolean disabled,
      boolean locked,
      long generation,
      String passwordReceipt,
      Profile profile) {}

  /** Who is behind an account. Each string is empty if it is not known. */
  public record Profile(
      String displayName, String issuer, String subject, boolean provisioned, boolean exempt) {}

  public Accounts(DomainAccess domain) {
    this(domain, null);
  }

  private Accounts(DomainAccess domain, @Nullable String bearer) {
    this.domain = domain;
    this.bearer = bearer;
  }

  /**
   * Accounts that issue and revoke tokens only while this one is valid, as the leader finds when it
   * logs the change. Otherwise they fail with {@link EndedTokenException}.
   */
  public Accounts bearing(String token) {
    return new Accounts(domain, token);
  }

  /** See {@link DomainAccess#forCaller}. */
  public Accounts forCaller(Runnable check) {
    return new Accounts(domain.forCaller(check), bearer);
  }

  public AccountTokens tokens() {
    return new AccountTokens(domain, this);
  }

  public AccountLists lists() {
    return new AccountLists(domain);
  }

  /**
   * Ends every token but the one given. Pass the account as it was when its old password was
   * checked. Returns false, and changes nothing, if that or the token has changed since.
   */
  public CompletableFuture<Boolean> changePassword(
      Account checked, String hash, String token, String receipt) {
    String name = checked.name();
    ByteString key = Tokens.key(token);
    return change(
        change -> {
          AccountRow old = change.guarded().get(name);
          if (!account(name, old).equals(checked) || !name.equals(change.guarded().owner(key))) {
            return false;
          }
          AccountRow.Builder row = endTokens(old.toBuilder());
          change.put(name, row.setPasswordHash(hash).setPasswordReceipt(receipt));
          change.carryOver(key, row.getGeneration());
          return true;
        });
  }

  public CompletableFuture<Optional<Account>> find(String name) {
    return domain.read(services -> account(services, name));
  }

  /** By name, for those that have a password. */
  public CompletableFuture<Map<String, String>> passwordHashes(List<String> names) {
    Map<String, String> hashes = new HashMap<>();
    Iterator<String> left = names.iterator();
    return domain.readInSteps(
        (services, result) -> {
          Iterators.limit(left, ACCOUNTS_PER_STEP)
              .forEachRemaining(
                  name ->
                      account(services, name)
                          .map(Account::passwordHash)
                          .ifPresent(hash -> hashes.put(name, hash)));
          if (!left.hasNext()) {
            result.complete(hashes);
          }
        });
  }

  /** In order of name. */
  public CompletableFuture<List<Account>> list(String after, int limit) {
    int most = Math.min(limit, MOST_PER_CALL);
    List<Account> page = new ArrayList<>();
    return domain.readInSteps(
        (services, result) -> {
          int goal = Math.min(most, page.size() + ACCOUNTS_PER_STEP);
          rows(services)
              .forEach(
                  page.isEmpty() ? after : page.getLast().name(),
                  (name, row) -> page.add(account(name, row)) && page.size() < goal);
          if (page.size() != goal || goal == most) {
            result.complete(page);
          }
        });
  }

  /** What restores have left to the operator, in order of subject. */
  public CompletableFuture<List<Doubts.Doubt>> doubts(String after, int limit) {
    return domain.read(services -> Doubts.list(services.ledger().store(), after, limit));
  }

  /** Takes the roles off that list, and changes none. */
  public CompletableFuture<Void> dismissDoubts() {
    return domain
        .read(services -> Doubts.dismissals(services.ledger().store(), MOST_PER_CALL))
        .thenCompose(
            rows ->
                rows.isEmpty()
                    ? completedFuture(null)
                    : domain
                        .call(services -> services.leadership().request(Stored.write(rows)))
                        .thenCompose(_ -> dismissDoubts()));
  }

  boolean actsForOperator() {
    return bearer == null;
  }

  void requireBearer(AccountChange change) {
    if (bearer != null && change.guarded().owner(Tokens.key(bearer)) == null) {
      throw new EndedTokenException();
    }
  }

  /** Gives accounts display names, or with an empty one none. A mistake changes none. */
  public CompletableFuture<Void> rename(Map<String, String> names) {
    return AccountLog.change(
            domain,
            change -> {
              requireBearer(change);
              names.forEach(
                  (name, shown) -> {
                    AccountRow old = change.guarded().find(name);
                    checkArgument(old != null, "there is no account named %s", name);
                    change.put(name, old.toBuilder().setDisplayName(PersonNames.checked(shown)));
                  });
              return true;
            })
        .thenAccept(_ -> {})
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof OversizedException && names.size() > 1
                    ? renameInHalves(List.copyOf(names.entrySet()))
                    : failedFuture(failure));
  }

  /** Each word of a name takes a row, and each ideograph begins a word. */
  private CompletableFuture<Void> renameInHalves(List<Map.Entry<String, String>> names) {
    int half = names.size() / 2;
    return rename(ImmutableMap.copyOf(names.subList(0, half)))
        .thenCompose(_ -> rename(ImmutableMap.copyOf(names.subList(half, names.size()))));
  }

  /** Takes away the password and every token. This settles a lock. */
  public CompletableFuture<Void> disable(String name) {
    return update(name, row -> disabled(row.getDeactivated() ? row.setLeft(true) : row))
        .thenAccept(_ -> {});
  }

  static AccountRow.Builder disabled(AccountRow.Builder row) {
    return endTokens(row).clearPasswordHash().setDisabled(true).clearLock().clearDeactivated();
  }

  /**
   * So does this. The account then needs a new password or token: the old ones stay ended. Someone
   * who has also left stays out, and the call fails, as long as the directory can reach the
   * account.
   */
  public CompletableFuture<Void> enable(String name) {
    return update(
            name,
            row -> {
              boolean left = row.getLeft() && (row.hasIdentity() || !row.getResource().isEmpty());
              Services services = requireNonNull(domain.services());
              if (row.getDisabled() && !left) {
                row.getEnabledBuilder()
                    .setEpoch(Epochs.setup(services.ledger().store()))
                    .setTimeMs(services.loop().wallMillis());
              }
              return row.clearLock().setLeft(left).setDisabled(left).setDeactivated(left);
            })
        .thenAccept(
            row -> {
              if (row.getDisabled()) {
                throw new AccountConflictException(
                    "The directory has deactivated %s, who stays disabled until it sends active: true. If it has deleted them, you can unlink the account instead."
                        .formatted(name));
              }
            });
  }

  /** If there was a password, this ends every token, since any of them may have come from it. */
  public CompletableFuture<Void> removePassword(String name) {
    return update(
            name, row -> row.getPasswordHash().isEmpty() ? row : endTokens(row).clearPasswordHash())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<AccountRow> update(
      String name, UnaryOperator<AccountRow.Builder> edit) {
    return change(
        change -> {
          AccountRow.Builder row = edit.apply(change.guarded().get(name).toBuilder());
          change.put(name, row);
          // It may repeat a call that ended tokens, and failed while it waited.
          change.awaitEarlierLeaders();
          return row.build();
        });
  }

  <T> CompletableFuture<T> change(Function<AccountChange, T> fill) {
    return AccountLog.change(domain, fill);
  }

  static AccountRow.Builder endTokens(AccountRow.Builder row) {
    return row.setGeneration(row.getGeneration() + 1);
  }

  static AccountRows rows(Services services) {
    return new AccountRows(services.ledger().store());
  }

  static Optional<Account> account(Services services, String name) {
    return Optional.ofNullable(rows(services).find(name)).map(row -> account(name, row));
  }

  private static Account account(String name, AccountRow row) {
    return new Account(
        name,
        Strings.emptyToNull(row.getPasswordHash()),
        row.getDisabled(),
        !row.getLock().isEmpty(),
        row.getGeneration(),
        row.getPasswordReceipt(),
        new Profile(
            row.getDisplayName(),
            row.getIdentity().getIssuer(),
            row.getIdentity().getSubject(),
            !row.getResource().isEmpty(),
            row.getExempt()));
  }
}
