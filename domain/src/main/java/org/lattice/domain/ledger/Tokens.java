package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.platform.Store;

/**
 * A token is {@code name.secret}. Only its hash is stored, so a copy of the store signs nobody in.
 */
public final class Tokens {
  private static final byte TABLE = Keys.TOKEN.of()[0];

  private Tokens() {}

  /** The row that makes this token valid. */
  public static ByteString key(String token) {
    String name = token.substring(0, Math.max(0, token.lastIndexOf('.')));
    return Stored.wrap(
        Keys.TOKEN.of(name, Stored.wrap(Hashing.sha256().hashString(token, UTF_8).asBytes())));
  }

  public static boolean isKey(ByteString key) {
    return key.byteAt(0) == TABLE;
  }

  /** The account's name, if the token is valid. */
  public static @Nullable String owner(Store store, ByteString key) {
    byte[] bytes = key.toByteArray();
    if (store.get(bytes) == null) {
      return null;
    }
    // An account can issue itself a token while it is being disabled.
    String name = Keys.name(bytes, 1);
    byte[] account = store.get(Keys.ACCOUNT.of(name));
    return account != null && Stored.parse(AccountRow.parser(), account).getDisabled()
        ? null
        : name;
  }
}
