package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.Live;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;

/** This domain's users and their tokens. Bad arguments throw {@link IllegalArgumentException}. */
public final class Accounts {
  public static final int MOST_PER_CALL = 10_000;

  private static final int SECRET_BYTES = 24;
  private static final int LEAST_SECRET_LENGTH = 16;
  private static final int ID_BYTES = 8;
  private static final int MOST_LABEL_LENGTH = 200;

  private final Domain domain;

  /** A token, if given, is {@code name.secret}, with no dot in the secret. */
  public record NewAccount(String name, @Nullable String passwordHash, @Nullable String token) {}

  /** The hash is null for an account that signs in only by token. */
  public record Account(String name, @Nullable String passwordHash, boolean disabled) {}

  /** What can be told about a token without giving it away. */
  public record Token(String id, String label, long createdMillis) {}

  public Accounts(Domain domain) {
    this.domain = domain;
  }

  /** Creates or replaces accounts. Their earlier tokens stay valid. */
  public CompletableFuture<Void> put(List<NewAccount> accounts) {
    checkArgument(
        accounts.size() <= MOST_PER_CALL, "at most %s accounts in one call", MOST_PER_CALL);
    accounts.forEach(this::check);
    return domain.call(
        live -> {
          List<Row> rows = new ArrayList<>();
          for (NewAccount account : accounts) {
            AccountRow.Builder row = AccountRow.newBuilder();
            if (account.passwordHash() != null) {
              row.setPasswordHash(account.passwordHash());
            }
            rows.add(Stored.put(Keys.ACCOUNT.of(account.name()), row.build().toByteString()));
            if (account.token() != null) {
              rows.add(tokenRow(live, account.token(), ""));
            }
          }
          return live.leadership().request(Stored.write(rows));
        });
  }

  public CompletableFuture<Optional<Account>> find(String name) {
    return domain.call(live -> live.read(() -> account(live, name)));
  }

  /** In order of name. */
  public CompletableFuture<List<Account>> list(String after, int limit) {
    return domain.call(
        live ->
            live.read(
                () -> {
                  List<Account> accounts = new ArrayList<>();
                  live.ledger()
                      .store()
                      .scan(
                          Keys.next(Keys.ACCOUNT.of(after)),
                          Keys.end(Keys.ACCOUNT.of()),
                          (key, value) ->
                              accounts.add(account(Keys.name(key, 1), value))
                                  && accounts.size() < Math.min(limit, MOST_PER_CALL));
                  return accounts;
                }));
  }

  /** Returns the token. It cannot be read again. */
  public CompletableFuture<String> issueToken(String name, String label) {
    checkArgument(
        label.length() <= MOST_LABEL_LENGTH,
        "a label has at most %s characters",
        MOST_LABEL_LENGTH);
    return domain.call(
        live -> {
          byte[] secret = new byte[SECRET_BYTES];
          live.loop().random().nextBytes(secret);
          String token = name + "." + BaseEncoding.base64Url().encode(secret);
          return live.leadership()
              .request(Stored.write(tokenRow(live, token, label)))
              .thenApply(_ -> token);
        });
  }

  public CompletableFuture<List<Token>> tokens(String name) {
    return domain.call(
        live ->
            live.read(
                () -> {
                  List<Token> tokens = new ArrayList<>();
                  eachToken(
                      live,
                      name,
                      (key, row) ->
                          tokens.add(new Token(id(key), row.getLabel(), row.getCreatedMs())));
                  return tokens;
                }));
  }

  /** The id that {@link #tokens} gives this token. */
  public static String tokenId(String token) {
    return id(Tokens.key(token).toByteArray());
  }

  /** Also ends the token's sessions. Returns whether there was such a token. */
  public CompletableFuture<Boolean> revokeToken(String name, String id) {
    return domain.call(
        live ->
            live.read(() -> revocations(live, name, id))
                .thenCompose(
                    rows ->
                        live.leadership()
                            .request(Stored.write(rows))
                            .thenApply(_ -> !rows.isEmpty())));
  }

  /** The name of the account that a valid token belongs to. */
  public CompletableFuture<Optional<String>> authenticate(String token) {
    ByteString key = Tokens.key(token);
    return domain.call(
        live -> live.read(() -> Optional.ofNullable(Tokens.owner(live.ledger().store(), key))));
  }

  /** Takes away the password and every token. Returns whether there was such an account. */
  public CompletableFuture<Boolean> disable(String name) {
    ByteString disabled = AccountRow.newBuilder().setDisabled(true).build().toByteString();
    return find(name)
        .thenCompose(
            account ->
                account.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : domain.call(
                        live -> {
                          List<Row> rows = revocations(live, name, null);
                          rows.add(Stored.put(Keys.ACCOUNT.of(name), disabled));
                          return live.leadership().request(Stored.write(rows)).thenApply(_ -> true);
                        }));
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

  /** Rows that delete the token with this id, or all of them. */
  private static List<Row> revocations(Live live, String name, @Nullable String id) {
    List<Row> rows = new ArrayList<>();
    eachToken(
        live,
        name,
        (key, _) -> {
          if (id == null || id.equals(id(key))) {
            rows.add(Stored.delete(key));
          }
        });
    return rows;
  }

  private static void eachToken(Live live, String name, BiConsumer<byte[], TokenRow> visitor) {
    byte[] prefix = Keys.TOKEN.of(name);
    live.ledger()
        .store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, value) -> {
              visitor.accept(key, Stored.parse(TokenRow.parser(), value));
              return true;
            });
  }

  private static Optional<Account> account(Live live, String name) {
    return Optional.ofNullable(live.ledger().store().get(Keys.ACCOUNT.of(name)))
        .map(row -> account(name, row));
  }

  private static Account account(String name, byte[] stored) {
    AccountRow row = Stored.parse(AccountRow.parser(), stored);
    return new Account(
        name, row.getPasswordHash().isEmpty() ? null : row.getPasswordHash(), row.getDisabled());
  }

  private static Row tokenRow(Live live, String token, String label) {
    TokenRow row =
        TokenRow.newBuilder().setLabel(label).setCreatedMs(live.loop().wallMillis()).build();
    return Stored.put(Tokens.key(token).toByteArray(), row.toByteString());
  }

  private static String id(byte[] key) {
    return BaseEncoding.base16().lowerCase().encode(key, key.length - ID_BYTES, ID_BYTES);
  }
}
