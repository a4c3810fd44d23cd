package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Store;

/**
 * A token is {@code name.secret}. Only its hash is stored, so a copy of the store signs nobody in.
 */
public final class Tokens {
  private static final byte TOKENS = Keys.TOKEN.of()[0];
  private static final byte ENDED = Keys.ENDED_TOKEN.of()[0];
  private static final byte ACCOUNTS = Keys.ACCOUNT.of()[0];

  private Tokens() {}

  /** The row that makes this token valid. */
  public static ByteString key(String token) {
    String name = token.substring(0, Math.max(0, token.lastIndexOf('.')));
    return Stored.wrap(
        Keys.TOKEN.of(name, Stored.wrap(Hashing.sha256().hashString(token, UTF_8).asBytes())));
  }

  /** The row that keeps the token with this key from being granted again. */
  public static byte[] endedKey(byte[] key) {
    byte[] ended = key.clone();
    ended[0] = ENDED;
    return ended;
  }

  /** The token's key, from that or from its {@link #endedKey}. */
  public static byte[] keyOfTrace(byte[] trace) {
    byte[] key = trace.clone();
    key[0] = TOKENS;
    return key;
  }

  /** Whether the token with this key was once valid, and is no longer. */
  public static boolean hasEnded(Rows rows, byte[] key) {
    if (rows.get(key) != null) {
      return owner(rows, Stored.wrap(key)) == null;
    }
    byte[] trace = rows.get(endedKey(key));
    return trace != null
        && (trace.length == 0
            || (trace.length == Long.BYTES
                && Longs.fromByteArray(trace) != account(rows, Keys.name(key, 1)).getGeneration()));
  }

  /**
   * The value at {@link #endedKey} of a token that only a restore took away. It may come back while
   * its account keeps that generation. Release 0.2.0 wrote one byte, which names none.
   */
  public static byte[] suspended(TokenRow token) {
    return Longs.toByteArray(token.getGeneration());
  }

  /**
   * Whether the token may be one that release 0.1.0 revoked, which kept no trace of those: nothing
   * is known of it, and its account is that old.
   */
  public static boolean mayHaveEnded(Rows rows, byte[] key) {
    String name = Keys.name(key, 1);
    return rows.get(key) == null
        && rows.get(endedKey(key)) == null
        && rows.get(Keys.ACCOUNT.of(name)) != null
        && rows.get(Keys.CREATED.of(name)) == null;
  }

  /**
   * Whether a token's row, or its {@link #suspended} trace, gives it a later generation than the
   * value that is there now. Nothing renews a token that was revoked.
   */
  public static boolean renews(Row row, byte @Nullable [] now) {
    byte[] value = row.getValue().toByteArray();
    if (row.getKey().byteAt(0) == TOKENS) {
      return now != null
          && Stored.parse(TokenRow.parser(), now).getGeneration()
              < Stored.parse(TokenRow.parser(), value).getGeneration();
    }
    return now == null
        || (now.length == Long.BYTES
            ? Longs.fromByteArray(now) < Longs.fromByteArray(value)
            : now.length > 0);
  }

  /** Reads one row. */
  public interface Rows {
    byte @Nullable [] get(byte[] key);
  }

  /** Whether the row is an account or a token. */
  public static boolean dependOn(Row row) {
    byte table = row.getKey().byteAt(0);
    return table == ACCOUNTS || table == TOKENS || table == ENDED;
  }

  /** The account whose tokens may be invalid once this row is written, if there is one. */
  public static @Nullable String threatenedBy(Row row) {
    byte table = row.getKey().byteAt(0);
    return table == ACCOUNTS || (table == TOKENS && !row.hasValue())
        ? Keys.name(row.getKey().toByteArray(), 1)
        : null;
  }

  public static boolean isValid(TokenRow token, AccountRow account) {
    return !account.getDisabled() && token.getGeneration() == account.getGeneration();
  }

  /** An account that does not exist has an empty row. */
  public static AccountRow account(Store store, String name) {
    return account(store::get, name);
  }

  private static AccountRow account(Rows rows, String name) {
    byte[] row = rows.get(Keys.ACCOUNT.of(name));
    return row == null ? AccountRow.getDefaultInstance() : Stored.parse(AccountRow.parser(), row);
  }

  /** The account's name, if the token is valid. */
  public static @Nullable String owner(Store store, ByteString key) {
    return owner(store::get, key);
  }

  public static @Nullable String owner(Rows rows, ByteString key) {
    byte[] bytes = key.toByteArray();
    byte[] token = rows.get(bytes);
    if (token == null) {
      return null;
    }
    String name = Keys.name(bytes, 1);
    return isValid(Stored.parse(TokenRow.parser(), token), account(rows, name)) ? name : null;
  }
}
