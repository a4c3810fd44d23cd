package org.lattice.domain.admin;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Tokens;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.service.Services;

/** Reads the rows of an account's tokens, and makes those that grant and end them. */
final class TokenRows {
  private static final int ID_BYTES = 8;

  private TokenRows() {}

  /** Rows that delete the tokens of earlier generations, which are invalid already. */
  static List<Row> sweep(Services services, String name) {
    long generation = Tokens.account(services.ledger().store(), name).getGeneration();
    return deletions(services, name, (_, token) -> token.getGeneration() < generation);
  }

  static List<Row> deletions(Services services, String name, BiPredicate<byte[], TokenRow> which) {
    List<Row> rows = new ArrayList<>();
    forEach(
        services,
        name,
        (key, token) -> {
          if (which.test(key, token)) {
            rows.add(Stored.delete(key));
            rows.add(ended(key));
          }
        });
    return rows;
  }

  static void forEach(Services services, String name, BiConsumer<byte[], TokenRow> visitor) {
    byte[] prefix = Keys.TOKEN.of(name);
    services
        .ledger()
        .store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, value) -> {
              visitor.accept(key, Stored.parse(TokenRow.parser(), value));
              return true;
            });
  }

  static Row grant(Services services, String token, String label, long generation) {
    TokenRow row =
        TokenRow.newBuilder()
            .setLabel(label)
            .setCreatedMs(services.loop().wallMillis())
            .setGeneration(generation)
            .build();
    return Stored.put(Tokens.key(token).toByteArray(), row.toByteString());
  }

  static String id(byte[] key) {
    return BaseEncoding.base16().lowerCase().encode(key, key.length - ID_BYTES, ID_BYTES);
  }

  /** The row that keeps the token with this key from ever being granted. */
  static Row ended(byte[] key) {
    return Stored.put(Tokens.endedKey(key), ByteString.EMPTY);
  }
}
