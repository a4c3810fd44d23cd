package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.call.EndedTokenException;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** This domain's users and their tokens. Bad arguments throw {@link IllegalArgumentException}. */
public final class Accounts {
  public static final int MOST_PER_CALL = 10_000;

  /** An account with so many can make no more for itself. */
  private static final int MOST_TOKENS = 1000;

  private static final int ACCOUNTS_PER_STEP = 64;
  private static final int SECRET_BYTES = 24;
  private static final int LEAST_SECRET_LENGTH = 16;
  private static final int MOST_LABEL_LENGTH = 200;

  private final DomainAccess domain;

  /** The token for which it acts, or null for the operator. */
  private final @Nullable String bearer;

  /** A token, if given, is {@code name.secret}, with no dot in the secret. */
  public record NewAccount(String name, @Nullable String passwordHash, @Nullable String token) {}

  /**
   * An account as it was at some moment.
   *
   * @param passwordHash null for an account that signs in only by token
   * @param generation rises when its password changes or it is disabled, which ends every token
   * @param passwordSetBy the id of the token with which its user set the password, or empty
   */
  public record Account(
      String name,
      @Nullable String passwordHash,
      boolean disabled,
      long generation,
      String passwordSetBy) {}

  /** What can be told about a token without giving it away. */
  public record Token(String id, String label, long createdMillis) {}

  /**
   * The accounts of a list that did not get all that it names.
   *
   * @param disabled those that got nothing
   * @param endedTokens those that did not get their token, because it has ended before
   * @param unknownTokens those that did not get it, because release 0.1.0 may have revoked it
   */
  public record LeftAlone(
      List<String> disabled, List<String> endedTokens, List<String> unknownTokens) {}

  /** Nothing has changed. */
  public static final class TooManyTokensException extends RuntimeException {
    TooManyTokensException() {
      super("An account has at most " + MOST_TOKENS + " tokens. Revoke one first.");
    }
  }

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
            accounts,
            (services, account, change) ->
                put(services, account, keepTokens, newTokens, change, leftAlone))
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
            (services, account, change) -> {
              if (account.token() == null) {
                return;
              }
              ByteString key = Tokens.key(account.token());
              if (Tokens.owner(row -> change.read(services, row), key) == null) {
                change.write(TokenRows.ended(key.toByteArray()));
                names.add(account.name());
              }
            })
        .thenCompose(done -> done ? completedFuture(names) : endInvalidTokens(accounts));
  }

  private interface Step {
    void take(Services services, NewAccount account, AccountChange change);
  }

  /** Makes one change from a whole list, and says whether it took effect. */
  private CompletableFuture<Boolean> changeEach(List<NewAccount> accounts, Step step) {
    check(accounts);
    Iterator<NewAccount> left = accounts.iterator();
    AccountChange change = new AccountChange();
    return domain.call(
        services ->
            services
                .calls()
                .<AccountChange>readInSteps(
                    result -> {
                      Iterators.limit(left, ACCOUNTS_PER_STEP)
                          .forEachRemaining(account -> step.take(services, account, change));
                      if (!left.hasNext()) {
                        result.complete(change);
                      }
                    })
                .thenCompose(_ -> change.commit(services)));
  }

  /** Throws as {@link #put} would, so that a caller need not hash passwords in vain. */
  public void check(List<NewAccount> accounts) {
    checkArgument(
        accounts.size() <= MOST_PER_CALL, "at most %s accounts in one call", MOST_PER_CALL);
    Set<String> names = new HashSet<>();
    for (NewAccount account : accounts) {
      check(account);
      checkArgument(names.add(account.name()), "%s is in the list twice", account.name());
    }
  }

  /**
   * Ends every token but the one given. Pass the account as it was when its old password was
   * checked. Returns false, and changes nothing, if that or the token has changed since.
   */
  public CompletableFuture<Boolean> changePassword(Account checked, String hash, String token) {
    byte[] key = Tokens.key(token).toByteArray();
    return domain.call(
        services ->
            services
                .calls()
                .read(AccountChange::new)
                .thenCompose(
                    change -> {
                      String name = checked.name();
                      AccountRow old = change.readAccount(services, name);
                      byte[] kept = change.read(services, key);
                      if (kept == null
                          || !account(name, old).equals(checked)
                          || !name.equals(
                              Tokens.owner(services.ledger().store(), Stored.wrap(key)))) {
                        return completedFuture(false);
                      }
                      long generation = old.getGeneration() + 1;
                      change.write(
                          name,
                          old,
                          old.toBuilder()
                              .setPasswordHash(hash)
                              .setPasswordSetBy(TokenRows.id(key))
                              .setGeneration(generation)
                              .build());
                      TokenRow row = Stored.parse(TokenRow.parser(), kept);
                      change.write(
                          Stored.put(
                              key,
                              row.toBuilder().setGeneration(generation).build().toByteString()));
                      // A new token writes the account's row too, and must not hold this off.
                      return change
                          .commit(services)
                          .thenCompose(
                              done ->
                                  done
                                      ? completedFuture(true)
                                      : changePassword(checked, hash, token));
                    }));
  }

  public CompletableFuture<Optional<Account>> find(String name) {
    return domain.read(services -> account(services, name));
  }

  /** In order of name. */
  public CompletableFuture<List<Account>> list(String after, int limit) {
    int most = Math.min(limit, MOST_PER_CALL);
    List<Account> page = new ArrayList<>();
    return domain.readInSteps(
        (services, result) -> {
          int goal = Math.min(most, page.size() + ACCOUNTS_PER_STEP);
          services
              .ledger()
              .store()
              .scan(
                  Keys.next(Keys.ACCOUNT.of(page.isEmpty() ? after : page.getLast().name())),
                  Keys.end(Keys.ACCOUNT.of()),
                  (key, value) ->
                      page.add(account(Keys.name(key, 1), value)) && page.size() < goal);
          if (page.size() != goal || goal == most) {
            result.complete(page);
          }
        });
  }

  /**
   * Returns the token, which cannot be read again. Pass the account as it was when the caller's
   * password or token was checked: if those have been ended since, the new token is useless too.
   */
  public CompletableFuture<String> issueToken(Account account, String label) {
    return issueToken(account, label, null);
  }

  /** With a secret of the caller's choosing, a repeat issues the same token and not another. */
  public CompletableFuture<String> issueToken(
      Account account, String label, @Nullable String chosen) {
    checkArgument(
        chosen == null || chosen.matches("[A-Za-z0-9_-]{32,128}"),
        "a secret is 32 to 128 random characters of A-Z, a-z, 0-9, _ and -");
    checkArgument(
        label.length() <= MOST_LABEL_LENGTH,
        "a label has at most %s characters",
        MOST_LABEL_LENGTH);
    checkArgument(UTF_8.newEncoder().canEncode(label), "a label has no lone surrogates");
    return domain.call(
        services -> {
          byte[] secret = new byte[SECRET_BYTES];
          services.loop().random().nextBytes(secret);
          String token =
              account.name()
                  + "."
                  + (chosen == null ? BaseEncoding.base64Url().encode(secret) : chosen);
          return grant(services, account, token, label);
        });
  }

  private CompletableFuture<String> grant(
      Services services, Account account, String token, String label) {
    return services
        .calls()
        .read(AccountChange::new)
        .thenCompose(
            change -> {
              requireBearer(services, change);
              checkArgument(
                  !change.hasEnded(services, token),
                  "that secret's token has ended: choose another");
              if (bearer != null
                  && change.read(services, Tokens.key(token).toByteArray()) == null) {
                takePlace(services, account.name(), change);
              }
              TokenRows.sweep(services, account.name()).forEach(change::write);
              change.write(TokenRows.grant(services, token, label, account.generation()));
              return change.commit(services);
            })
        .thenCompose(
            done -> done ? completedFuture(token) : grant(services, account, token, label));
  }

  private static void takePlace(Services services, String name, AccountChange change) {
    if (tokens(services, name).size() >= MOST_TOKENS) {
      throw new TooManyTokensException();
    }
    AccountRow old = change.readAccount(services, name);
    change.write(name, old, old.toBuilder().setTokensMade(old.getTokensMade() + 1).build());
  }

  public CompletableFuture<List<Token>> tokens(String name) {
    return domain.read(services -> tokens(services, name));
  }

  private static List<Token> tokens(Services services, String name) {
    List<Token> tokens = new ArrayList<>();
    AccountRow account = Tokens.account(services.ledger().store(), name);
    TokenRows.forEach(
        services,
        name,
        (key, row) -> {
          if (Tokens.isValid(row, account)) {
            tokens.add(new Token(TokenRows.id(key), row.getLabel(), row.getCreatedMs()));
          }
        });
    return tokens;
  }

  /** The id that {@link #tokens} gives this token. */
  public static String tokenId(String token) {
    return TokenRows.id(Tokens.key(token).toByteArray());
  }

  /** Also ends the token's sessions. Returns whether there was such a token. */
  public CompletableFuture<Boolean> revokeToken(String name, String id) {
    return domain.call(
        services ->
            services
                .calls()
                .read(AccountChange::new)
                .thenCompose(
                    change -> {
                      requireBearer(services, change);
                      List<Row> rows =
                          TokenRows.deletions(
                              services, name, (key, _) -> id.equals(TokenRows.id(key)));
                      rows.forEach(change::write);
                      change.endsTokens();
                      return change
                          .commit(services)
                          .thenCompose(
                              done ->
                                  done ? completedFuture(!rows.isEmpty()) : revokeToken(name, id));
                    }));
  }

  /** The account that a valid token belongs to. */
  public CompletableFuture<Optional<Account>> authenticate(String token) {
    ByteString key = Tokens.key(token);
    return domain.read(
        services ->
            Optional.ofNullable(Tokens.owner(services.ledger().store(), key))
                .flatMap(name -> account(services, name)));
  }

  /**
   * By this node's store as it is now, which may be behind. Null if the token is not valid there.
   */
  public @Nullable String knownOwner(String token) {
    Services services = domain.services();
    if (services == null || !domain.logStatus().serving()) {
      throw new UnavailableException("this node is not serving: " + domain.logStatus().state());
    }
    return Tokens.owner(services.ledger().store(), Tokens.key(token));
  }

  private void requireBearer(Services services, AccountChange change) {
    if (bearer != null
        && Tokens.owner(row -> change.read(services, row), Tokens.key(bearer)) == null) {
      throw new EndedTokenException();
    }
  }

  /** Takes away the password and every token. */
  public CompletableFuture<Void> disable(String name) {
    return update(name, row -> endTokens(row).clearPasswordHash().setDisabled(true));
  }

  /** The account then needs a new password or token: the old ones stay ended. */
  public CompletableFuture<Void> enable(String name) {
    return update(name, AccountRow.Builder::clearDisabled);
  }

  /** If there was a password, this ends every token, since any of them may have come from it. */
  public CompletableFuture<Void> removePassword(String name) {
    return update(
        name, row -> row.getPasswordHash().isEmpty() ? row : endTokens(row).clearPasswordHash());
  }

  private CompletableFuture<Void> update(String name, UnaryOperator<AccountRow.Builder> edit) {
    return domain
        .call(
            services ->
                services
                    .calls()
                    .read(AccountChange::new)
                    .thenCompose(
                        change -> {
                          AccountRow old = change.readAccount(services, name);
                          change.write(name, old, edit.apply(old.toBuilder()).build());
                          return change.commit(services);
                        }))
        .thenCompose(done -> done ? completedFuture(null) : update(name, edit));
  }

  private static AccountRow.Builder endTokens(AccountRow.Builder row) {
    return row.setGeneration(row.getGeneration() + 1);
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
      Services services,
      NewAccount account,
      boolean keepTokens,
      boolean newTokens,
      AccountChange change,
      LeftAlone leftAlone) {
    AccountRow old = change.readAccount(services, account.name());
    if (old.getDisabled()) {
      leftAlone.disabled().add(account.name());
      return;
    }
    AccountRow.Builder row = old.toBuilder();
    if (account.passwordHash() != null && !account.passwordHash().equals(old.getPasswordHash())) {
      row.setPasswordHash(account.passwordHash()).clearPasswordSetBy();
      if (!keepTokens) {
        endTokens(row);
      }
    }
    change.write(account.name(), old, row.build());
    String token = account.token();
    if (token != null && change.hasEnded(services, token)) {
      leftAlone.endedTokens().add(account.name());
    } else if (token != null
        && !newTokens
        && Tokens.mayHaveEnded(services.ledger().store()::get, Tokens.key(token).toByteArray())) {
      leftAlone.unknownTokens().add(account.name());
    } else if (token != null) {
      change.write(TokenRows.grant(services, token, "", row.getGeneration()));
    }
  }

  private static Optional<Account> account(Services services, String name) {
    return Optional.ofNullable(services.ledger().store().get(Keys.ACCOUNT.of(name)))
        .map(row -> account(name, row));
  }

  private static Account account(String name, byte[] stored) {
    return account(name, Stored.parse(AccountRow.parser(), stored));
  }

  private static Account account(String name, AccountRow row) {
    return new Account(
        name,
        Strings.emptyToNull(row.getPasswordHash()),
        row.getDisabled(),
        row.getGeneration(),
        row.getPasswordSetBy());
  }
}
