package org.lattice.domain.account;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.AccountRowOrBuilder;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Store;

/**
 * Reads accounts and tokens.
 *
 * <p>A token is <i>valid</i> while its row has its account's generation. One whose row has gone
 * leaves a trace. That is empty if the token has <i>ended</i>, and holds a generation if only a
 * restore has <i>suspended</i> it: it may then be granted again while the account keeps that
 * generation. Release 0.2.0 wrote one byte, which names none.
 */
public final class AccountRows {

  /** In the trace of a limited token that only a restore has ended. No account reaches it. */
  public static final long NO_GENERATION = Long.MAX_VALUE;

  private static final byte ACCOUNTS = Keys.ACCOUNT.of()[0];
  private static final byte TOKENS = Keys.TOKEN.of()[0];
  private static final byte TRACES = Keys.ENDED_TOKEN.of()[0];

  private final Store store;
  private final Reader reader;

  /** Reads one row. */
  public interface Reader {
    byte @Nullable [] get(byte[] key);
  }

  public AccountRows(Store store) {
    this(store, store::get);
  }

  /** Single rows come from the reader, and lists from the store. */
  public AccountRows(Store store, Reader reader) {
    this.store = store;
    this.reader = reader;
  }

  /** Whether the row is of an account or a token. */
  public static boolean owns(Row row) {
    byte table = row.getKey().byteAt(0);
    return table == ACCOUNTS || table == TOKENS || table == TRACES;
  }

  /**
   * Has an account's standing stated in all its conversations. To be logged when it is disabled or
   * enabled, with a number that is new each time.
   */
  public static Row sweep(String address, long number) {
    return Stored.put(Keys.SWEEP.of(number, address), Stored.wrap(Keys.INBOX.of(address)));
  }

  /** The accounts of which a valid token may be invalid once the command is applied. */
  public static Set<String> threatenedBy(Command command) {
    Set<String> names = new HashSet<>();
    for (Row row : command.getRows().getRowsList()) {
      byte table = row.getKey().byteAt(0);
      if (table == ACCOUNTS || (table == TOKENS && !row.hasValue())) {
        names.add(Keys.name(row.getKey().toByteArray(), 1));
      }
    }
    return names;
  }

  /** Whether the directory has deactivated it, whatever else has disabled it. */
  public static boolean hasLeft(AccountRowOrBuilder row) {
    return row.getLeft() || row.getDeactivated();
  }

  public @Nullable AccountRow find(String name) {
    byte[] row = reader.get(Keys.ACCOUNT.of(name));
    return row == null ? null : Stored.parse(AccountRow.parser(), row);
  }

  /** An account that does not exist has an empty row. */
  public AccountRow get(String name) {
    return requireNonNullElse(find(name), AccountRow.getDefaultInstance());
  }

  /** The same, by an address of this domain. */
  public AccountRow at(String address) {
    return get(address.substring(0, address.indexOf('@')));
  }

  /** Visits the accounts after a name, in order, while the visitor returns true. */
  public void forEach(String after, BiPredicate<String, AccountRow> visitor) {
    store.scan(
        Keys.next(Keys.ACCOUNT.of(after)),
        Keys.end(Keys.ACCOUNT.of()),
        (key, value) -> visitor.test(Keys.name(key, 1), Stored.parse(AccountRow.parser(), value)));
  }

  /** Whether both have the account, and nothing shows that each created its own. */
  public boolean shares(String name, AccountRows other) {
    byte[] created = reader.get(Keys.CREATED.of(name));
    return find(name) != null
        && other.find(name) != null
        && (created == null || Arrays.equals(created, other.reader.get(Keys.CREATED.of(name))));
  }

  /** The row of the token with this key, which need not be valid. */
  public @Nullable TokenRow token(ByteString key) {
    byte[] row = reader.get(key.toByteArray());
    return row == null ? null : Stored.parse(TokenRow.parser(), row);
  }

  /** The account's name, if the token with this key is valid as far as the log says. */
  public @Nullable String owner(ByteString key) {
    return validAt(key, 0) == null ? null : Tokens.name(key);
  }

  /** The row of a valid token, unless it has expired, which the log says a little later. */
  public @Nullable TokenRow validAt(ByteString key, long nowMillis) {
    TokenRow token = token(key);
    if (token == null || (token.getExpiresMs() != 0 && token.getExpiresMs() <= nowMillis)) {
      return null;
    }
    return isValid(token, get(Tokens.name(key))) ? token : null;
  }

  public static boolean isValid(TokenRow token, AccountRow account) {
    return !account.getDisabled() && token.getGeneration() == account.getGeneration();
  }

  /** Such a token is never suspended, since its trace would let it be granted without limits. */
  public boolean isLimited(ByteString key) {
    TokenRow token = token(key);
    return token != null && token.hasScope();
  }

  public boolean wasEndedByRestore(ByteString key) {
    return Arrays.equals(trace(key), Longs.toByteArray(NO_GENERATION));
  }

  /** Whether the token has a row or a trace. */
  public boolean knows(ByteString key) {
    return token(key) != null || trace(key) != null;
  }

  /** Whether the token was once valid, and may never be again. */
  public boolean hasEnded(ByteString key) {
    if (token(key) != null) {
      return owner(key) == null;
    }
    byte[] trace = trace(key);
    return trace != null
        && (trace.length == 0
            || (trace.length == Long.BYTES
                && Longs.fromByteArray(trace) != get(Tokens.name(key)).getGeneration()));
  }

  /**
   * Whether the token may be one that release 0.1.0 revoked, which kept no trace of those: nothing
   * is known of it, and its account is that old.
   */
  public boolean mayHaveEnded(ByteString key) {
    String name = Tokens.name(key);
    return !knows(key) && find(name) != null && reader.get(Keys.CREATED.of(name)) == null;
  }

  /** An account's tokens that have a row, by key. */
  public Map<ByteString, TokenRow> tokens(String name) {
    Map<ByteString, TokenRow> tokens = new LinkedHashMap<>();
    byte[] prefix = Keys.TOKEN.of(name);
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, value) -> {
          tokens.put(Stored.wrap(key), Stored.parse(TokenRow.parser(), value));
          return true;
        });
    return tokens;
  }

  /** Visits the key of each token that has a row, after a key, while the visitor returns true. */
  public void forEachToken(ByteString after, Predicate<ByteString> visitor) {
    store.scan(
        after.isEmpty() ? Keys.TOKEN.of() : Keys.next(after.toByteArray()),
        Keys.end(Keys.TOKEN.of()),
        (key, _) -> visitor.test(Stored.wrap(key)));
  }

  /** Visits the key of each token that has a row or a trace, some of them twice. */
  public void forEachKnownToken(Consumer<ByteString> visitor) {
    for (Keys table : List.of(Keys.TOKEN, Keys.ENDED_TOKEN)) {
      store.scan(
          table.of(),
          Keys.end(table.of()),
          (key, _) -> {
            visitor.accept(Tokens.keyOf(key));
            return true;
          });
    }
  }

  byte @Nullable [] trace(ByteString key) {
    return reader.get(Tokens.traceKey(key));
  }
}
