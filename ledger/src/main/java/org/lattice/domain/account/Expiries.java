package org.lattice.domain.account;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * What ends at a set time: tokens, and the marks of things that may be used only once. See
 * journal/sign-on.md.
 */
public final class Expiries {
  private static final byte[] TRACED = {1};
  private static final int AFTER_TIME = 1 + Long.BYTES;
  private static final ByteString TOKENS = Stored.wrap(Keys.TOKEN.of());

  private Expiries() {}

  /** Marks a digest as used, until a time that the digest fixes. Returns false if it was. */
  public static boolean useOnce(AccountChange change, ByteString digest, long untilMillis) {
    byte[] key = Keys.EXPIRY.of(untilMillis, "", digest);
    if (change.read(key) != null) {
      return false;
    }
    change.write(Stored.put(key, ByteString.EMPTY));
    return true;
  }

  /** The keys of the first rows whose time is from one moment to another. */
  public static List<ByteString> due(Store store, long fromMillis, long nowMillis, int limit) {
    List<ByteString> keys = new ArrayList<>();
    store.scan(
        Keys.EXPIRY.of(Math.clamp(fromMillis, 0, Math.max(0, nowMillis))),
        Keys.EXPIRY.of(Math.max(0, nowMillis + 1)),
        (key, _) -> keys.add(Stored.wrap(key)) && keys.size() < limit);
    return keys;
  }

  /**
   * A sign-in leaves no trace, even if it was revoked first. Every backup that has it also says
   * when it ends. A program's token does, since its secret could be offered again.
   */
  public static void end(AccountChange change, ByteString due) {
    change.write(Stored.delete(due.toByteArray()));
    ByteString what = due.substring(AFTER_TIME);
    if (what.startsWith(TOKENS) && Arrays.equals(change.read(due.toByteArray()), TRACED)) {
      change.end(what);
    } else if (what.startsWith(TOKENS)) {
      change.write(Stored.delete(what.toByteArray()));
      change.write(Stored.delete(Tokens.traceKey(what)));
    }
  }

  static Row ofToken(ByteString key, long expiresMillis, boolean traced) {
    return Stored.put(
        Keys.EXPIRY.of(expiresMillis, key), traced ? Stored.wrap(TRACED) : ByteString.EMPTY);
  }
}
