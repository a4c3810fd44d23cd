package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.service.DomainAccess;

/** Takes an operator's lists of accounts. A bad one throws {@link IllegalArgumentException}. */
public final class AccountLists {
  private static final int LEAST_SECRET_LENGTH = 16;

  private final DomainAccess domain;

  /**
   * What is null stays as it is.
   *
   * @param token {@code name.secret}, with no dot in the secret
   * @param exempt from the limit on inviting strangers
   */
  public record NewAccount(
      String name,
      @Nullable String passwordHash,
      @Nullable String token,
      @Nullable Boolean exempt) {
    public NewAccount(String name, @Nullable String passwordHash, @Nullable String token) {
      this(name, passwordHash, token, null);
    }
  }

  /**
   * The accounts of a list that did not get all that it names.
   *
   * @param disabled those that got nothing
   * @param endedTokens those that did not get their token, because it has ended before
   * @param unknownTokens those that did not get it, because release 0.1.0 may have revoked it
   */
  public record LeftAlone(
      List<String> disabled, List<String> endedTokens, List<String> unknownTokens) {}

  AccountLists(DomainAccess domain) {
    this.domain = domain;
  }

  /**
   * Creates accounts, or gives them the passwords and tokens that are named. A new hash ends the
   * account's earlier tokens. A token that has ended stays ended.
   */
  public CompletableFuture<LeftAlone> put(List<NewAccount> accounts) {
    return put(accounts, false);
  }

  public CompletableFuture<LeftAlone> put(List<NewAccount> accounts, boolean keepTokens) {
    return put(accounts, keepTokens, false);
  }

  /**
   * With {@code newTokens}, the operator says that no token in the list was revoked under 0.1.0.
   */
  public CompletableFuture<LeftAlone> put(
      List<NewAccount> accounts, boolean keepTokens, boolean newTokens) {
    LeftAlone leftAlone = new LeftAlone(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    return changeEach(
            accounts, (account, change) -> put(account, keepTokens, newTokens, change, leftAlone))
        .thenCompose(
            done -> done ? completedFuture(leftAlone) : put(accounts, keepTokens, newTokens));
  }

  /**
   * Records each token of a list that is not valid now as ended, so that {@link #put} never grants
   * it. Release 0.1.0 kept no trace of a token that it revoked, so only the list can name them.
   * Returns the accounts whose tokens those are. See journal/ending-tokens.md.
   */
  public CompletableFuture<List<String>> endInvalidTokens(List<NewAccount> accounts) {
    List<String> names = new ArrayList<>();
    return changeEach(
            accounts,
            (account, change) -> {
              if (account.token() == null) {
                return;
              }
              ByteString key = Tokens.key(account.token());
              if (change.guarded().owner(key) == null) {
                change.end(key);
                names.add(account.name());
              }
            })
        .thenCompose(done -> done ? completedFuture(names) : endInvalidTokens(accounts));
  }

  /** Makes one change from a whole list, and says whether it took effect. */
  private CompletableFuture<Boolean> changeEach(
      List<NewAccount> accounts, BiConsumer<NewAccount, AccountChange> step) {
    check(accounts);
    Iterator<NewAccount> left = accounts.iterator();
    return domain.call(
        services -> {
          AccountChange change = AccountLog.begin(services);
          return services
              .calls()
              .<AccountChange>readInSteps(
                  result -> {
                    Iterators.limit(left, Accounts.ACCOUNTS_PER_STEP)
                        .forEachRemaining(account -> step.accept(account, change));
                    if (!left.hasNext()) {
                      result.complete(change);
                    }
                  })
              .thenRun(domain::requireCaller)
              .thenCompose(_ -> AccountLog.commit(services, change));
        });
  }

  /** Throws as {@link #put} would, so that a caller need not hash passwords in vain. */
  public void check(List<NewAccount> accounts) {
    checkArgument(
        accounts.size() <= Accounts.MOST_PER_CALL,
        "at most %s accounts in one call",
        Accounts.MOST_PER_CALL);
    Set<String> names = new HashSet<>();
    for (NewAccount account : accounts) {
      check(account);
      checkArgument(names.add(account.name()), "%s is in the list twice", account.name());
    }
  }

  private void check(NewAccount account) {
    String name = account.name();
    checkArgument(
        Names.isAddress(name + "@" + domain.settings().domain()),
        "\"%s\" is not a name: use up to 64 of a-z, 0-9 and ._+-, starting with a letter or digit",
        name);
    String token = account.token();
    checkArgument(
        token == null
            || (token.startsWith(name + ".")
                && token.lastIndexOf('.') == name.length()
                && token.length() > name.length() + LEAST_SECRET_LENGTH),
        "the token of %s must be that name, a dot, and at least %s characters without a dot",
        name,
        LEAST_SECRET_LENGTH);
  }

  private static void put(
      NewAccount account,
      boolean keepTokens,
      boolean newTokens,
      AccountChange change,
      LeftAlone leftAlone) {
    AccountRow.Builder row = change.guarded().get(account.name()).toBuilder();
    if (row.getDisabled()) {
      leftAlone.disabled().add(account.name());
      return;
    }
    if (account.passwordHash() != null && !account.passwordHash().equals(row.getPasswordHash())) {
      row.setPasswordHash(account.passwordHash()).clearPasswordReceipt();
      if (!keepTokens) {
        Accounts.endTokens(row);
      }
    } else if (account.passwordHash() != null) {
      // It may repeat a call that ended tokens, and failed while it waited.
      change.awaitEarlierLeaders();
    }
    change.put(
        account.name(), row.setExempt(requireNonNullElse(account.exempt(), row.getExempt())));
    if (account.token() == null) {
      return;
    }
    ByteString key = Tokens.key(account.token());
    TokenRow known = change.guarded().token(key);
    if (change.guarded().hasEnded(key)) {
      leftAlone.endedTokens().add(account.name());
    } else if (!newTokens && change.unguarded().mayHaveEnded(key)) {
      leftAlone.unknownTokens().add(account.name());
    } else if (known != null && known.hasScope()) {
      change.carryOver(key, row.getGeneration());
    } else {
      change.grant(key, "", row.getGeneration());
    }
  }
}
