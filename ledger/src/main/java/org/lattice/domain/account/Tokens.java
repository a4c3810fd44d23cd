package org.lattice.domain.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;

/**
 * A token is {@code name.secret}. It is known by a key that holds only its hash, so a copy of the
 * store signs nobody in.
 */
public final class Tokens {
  /** The label of those that came from a password or a provider. */
  public static final String SIGN_IN = "sign-in";

  private static final int ID_BYTES = 8;

  private Tokens() {}

  /** Of the row that makes this token valid. */
  public static ByteString key(String token) {
    String name = token.substring(0, Math.max(0, token.lastIndexOf('.')));
    return Stored.wrap(
        Keys.TOKEN.of(name, Stored.wrap(Hashing.sha256().hashString(token, UTF_8).asBytes())));
  }

  /** The account that the token names, whether or not it is valid. */
  public static String name(ByteString key) {
    return Keys.name(key.toByteArray(), 1);
  }

  /** What users and operators call it. */
  public static String id(ByteString key) {
    return BaseEncoding.base16()
        .lowerCase()
        .encode(key.substring(key.size() - ID_BYTES).toByteArray());
  }

  /** Of the row that is left once the token's own has gone. */
  static byte[] traceKey(ByteString key) {
    return Keys.ENDED_TOKEN.of(key.substring(1));
  }

  /** The token's key, from that or from its {@link #traceKey}. */
  static ByteString keyOf(byte[] row) {
    return Stored.wrap(Keys.TOKEN.of(Stored.wrap(row).substring(1)));
  }
}
