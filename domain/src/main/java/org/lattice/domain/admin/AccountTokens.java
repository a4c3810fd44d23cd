package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.account.TokenUse;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.Accounts.Account;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;

/** Issues, checks and ends the tokens of {@link Accounts}. */
public final class AccountTokens {
  public static final String SIGN_IN = Tokens.SIGN_IN;

  /** Past this many, signing in ends the account's oldest sign-in. */
  private static final int MOST_SIGN_INS = 200;

  /** An account with so many can make no more for itself. */
  private static final int MOST_TOKENS = 1000;

  private static final int SECRET_BYTES = 24;
  private static final int MOST_LABEL_LENGTH = 200;

  private final DomainAccess domain;
  private final Accounts accounts;

  /** What can be told about a token without giving it away. */
  public record Token(
      String id,
      String label,
      long createdMillis,
      @Nullable Long expiresMillis,
      @Nullable String access,
      @Nullable String conversation) {}

  /** A valid token's account, and its row, which a {@link TokenUse} judges. */
  public record Bearer(Account account, TokenRow token) {}

  /** Nothing has changed. */
  public static final class TooManyTokensException extends AccountConflictException {
    TooManyTokensException() {
      super("An account has at most " + MOST_TOKENS + " tokens. Revoke one first.");
    }
  }

  AccountTokens(DomainAccess domain, Accounts accounts) {
    this.domain = domain;
    this.accounts = accounts;
  }

  /**
   * Returns the token, which cannot be read again. Pass the account as it was when the caller's
   * password or token was checked: if those have been ended since, the new token is useless too.
   */
  public CompletableFuture<String> issue(Account account, String label) {
    return issue(account, label, null);
  }

  /** With a secret of the caller's choosing, a repeat issues the same token and not another. */
  public CompletableFuture<String> issue(Account account, String label, @Nullable String chosen) {
    return issue(account, label, chosen, TokenLimits.NONE);
  }

  public CompletableFuture<String> issue(
      Account account, String label, @Nullable String chosen, TokenLimits limits) {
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
          Function<AccountChange, String> fill =
              change -> grant(change, account, token, label, limits);
          return limits.equals(TokenLimits.NONE)
              ? AccountLog.change(services, fill)
              : AccountLog.change(domain, fill);
        });
  }

  private String grant(
      AccountChange change, Account account, String token, String label, TokenLimits limits) {
    ByteString key = Tokens.key(token);
    String name = account.name();
    accounts.requireBearer(change);
    checkArgument(!change.guarded().hasEnded(key), "that secret's token has ended: choose another");
    TokenRow earlier = change.guarded().token(key);
    checkArgument(
        earlier == null || TokenLimits.of(earlier).equals(limits),
        "that secret's token has other limits: choose another");
    checkArgument(
        earlier == null || !earlier.getLabel().equals(SIGN_IN) || label.equals(SIGN_IN),
        "that secret is a sign-in's: choose another");
    if (!accounts.actsForOperator() && earlier == null) {
      if (list(change.unguarded(), name).size() >= MOST_TOKENS) {
        throw new TooManyTokensException();
      }
      AccountRow old = change.guarded().get(name);
      change.put(name, old.toBuilder().setTokensMade(old.getTokensMade() + 1));
    }
    if (label.equals(SIGN_IN) && earlier == null) {
      makeRoom(change, name);
    }
    change.sweep(name);
    change.letShardsLag();
    change.grant(key, label, account.generation(), limits);
    return token;
  }

  /** For one more sign-in. */
  static void makeRoom(AccountChange change, String name) {
    AccountRow account = change.unguarded().get(name);
    change.unguarded().tokens(name).entrySet().stream()
        .filter(one -> one.getValue().getLabel().equals(SIGN_IN))
        .filter(one -> AccountRows.isValid(one.getValue(), account))
        .sorted(Comparator.comparingLong(one -> -one.getValue().getCreatedMs()))
        .skip(MOST_SIGN_INS - 1)
        .forEach(
            oldest -> {
              change.end(oldest.getKey());
              change.awaitEarlierLeaders();
            });
  }

  public CompletableFuture<List<Token>> list(String name) {
    return domain.read(
        services ->
            list(Accounts.rows(services), name).stream()
                .filter(
                    token ->
                        token.expiresMillis() == null
                            || token.expiresMillis() > services.loop().wallMillis())
                .toList());
  }

  private static List<Token> list(AccountRows rows, String name) {
    List<Token> tokens = new ArrayList<>();
    AccountRow account = rows.get(name);
    rows.tokens(name)
        .forEach(
            (key, row) -> {
              if (AccountRows.isValid(row, account)) {
                TokenLimits limits = TokenLimits.of(row);
                tokens.add(
                    new Token(
                        Tokens.id(key),
                        row.getLabel(),
                        row.getCreatedMs(),
                        limits.expiresMillis(),
                        limits.access(),
                        limits.conversation()));
              }
            });
    return tokens;
  }

  /** The id that {@link #list} gives this token. */
  public static String idOf(String token) {
    return Tokens.id(Tokens.key(token));
  }

  /** Also ends the token's sessions. Returns whether there was such a token. */
  public CompletableFuture<Boolean> revoke(String name, String id) {
    return accounts.change(
        change -> {
          accounts.requireBearer(change);
          List<ByteString> keys =
              change.unguarded().tokens(name).keySet().stream()
                  .filter(key -> Tokens.id(key).equals(id))
                  .toList();
          keys.forEach(change::end);
          change.awaitEarlierLeaders();
          return !keys.isEmpty();
        });
  }

  /** The account that a valid token belongs to. */
  public CompletableFuture<Optional<Account>> authenticate(String token) {
    return identify(token).thenApply(found -> found.map(Bearer::account));
  }

  public CompletableFuture<Optional<Bearer>> identify(String token) {
    ByteString key = Tokens.key(token);
    Function<Services, Optional<Bearer>> owner =
        services ->
            Optional.ofNullable(Accounts.rows(services).validAt(key, services.loop().wallMillis()))
                .flatMap(
                    row ->
                        Accounts.account(services, Tokens.name(key))
                            .map(its -> new Bearer(its, row)));
    return domain
        .read(owner)
        .thenCompose(
            found ->
                found.isPresent() || domain.settings().shard() == ShardMap.ROOT
                    ? CompletableFuture.completedFuture(found)
                    : domain
                        .call(services -> services.sharedAccounts().catchUp())
                        .thenCompose(_ -> domain.read(owner)));
  }

  /**
   * By this node's store as it is now, which may be behind. Null if the token is not valid there.
   */
  public @Nullable String knownOwner(String token) {
    Services services = domain.services();
    if (services == null || !domain.logStatus().serving()) {
      throw new UnavailableException("this node is not serving: " + domain.logStatus().state());
    }
    ByteString key = Tokens.key(token);
    return Accounts.rows(services).validAt(key, services.loop().wallMillis()) == null
        ? null
        : Tokens.name(key);
  }

  /** Completes once no node takes a token that has ended, as the call that ended it would have. */
  public CompletableFuture<Void> awaitEnded() {
    return domain.call(
        services ->
            services
                .calls()
                .read(() -> true)
                .thenCompose(_ -> services.sharedAccounts().reachEveryShard(true))
                .thenCompose(_ -> services.outlastEarlierLeaders()));
  }

  /** The same if this is such a token, and otherwise at once. */
  public CompletableFuture<Void> awaitEnded(String token) {
    return domain
        .read(services -> Accounts.rows(services).hasEnded(Tokens.key(token)))
        .thenCompose(ended -> ended ? awaitEnded() : CompletableFuture.completedFuture(null));
  }
}
