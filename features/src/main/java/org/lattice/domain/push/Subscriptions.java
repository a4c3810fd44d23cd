package org.lattice.domain.push;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.call.EndedTokenException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.AttentionProto.PushKey;
import org.lattice.domain.proto.AttentionProto.Subscription;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Store;

/** A subscription is part of its token's row, so whatever ends the token ends the pushes. */
public final class Subscriptions {
  private static final int MOST_DEVICES = 20;

  private Subscriptions() {}

  /** The domain's key. The change makes one if there is none. */
  public static PushKey key(AccountChange change, Supplier<PushKey> maker) {
    byte[] row = change.read(Keys.PUSH_KEY.of());
    if (row != null) {
      return Stored.parse(PushKey.parser(), row);
    }
    PushKey key = maker.get();
    change.write(Stored.put(Keys.PUSH_KEY.of(), key.toByteString()));
    return key;
  }

  /** Null while nobody can have subscribed. */
  public static @Nullable PushKey key(Store store) {
    byte[] row = store.get(Keys.PUSH_KEY.of());
    return row == null ? null : Stored.parse(PushKey.parser(), row);
  }

  /** Replaces the subscription of the token with this key. Null ends it. */
  public static void set(
      AccountChange change, ByteString token, @Nullable Subscription subscription) {
    TokenRow old = change.guarded().token(token);
    if (old == null || change.guarded().owner(token) == null) {
      throw new EndedTokenException();
    }
    TokenRow.Builder row = old.toBuilder().clearPush();
    if (subscription != null) {
      row.setPush(subscription);
    }
    change.write(Stored.put(token.toByteArray(), row.build().toByteString()));
  }

  /** Those of the account's newest valid tokens. */
  static List<Subscription> of(Store store, String address, long nowMillis) {
    String name = address.substring(0, address.indexOf('@'));
    AccountRows rows = new AccountRows(store);
    AccountRow account = rows.get(name);
    return rows.tokens(name).values().stream()
        .filter(token -> token.hasPush() && AccountRows.isValid(token, account))
        .filter(token -> token.getExpiresMs() == 0 || token.getExpiresMs() > nowMillis)
        .sorted(comparingLong(TokenRow::getCreatedMs).reversed())
        .map(TokenRow::getPush)
        .distinct()
        .limit(MOST_DEVICES)
        .toList();
  }
}
