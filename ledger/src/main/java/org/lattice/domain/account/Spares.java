package org.lattice.domain.account;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;

/**
 * The last write to each of the root's rows that provisioning needs and no account implies. Every
 * shard keeps them with the accounts, so a root that has gone back can make those writes again.
 */
public final class Spares {

  private static final ByteString TABLE = Stored.wrap(Keys.SPARE.of());
  private static final List<ByteString> KEPT =
      Stream.of(
              Keys.IDENTITY.of(),
              Keys.RESOURCE.of(),
              Keys.RESOURCE_BY.of(),
              Keys.GROUP_MEMBER.of(),
              NameWords.GROUPS.table())
          .map(Stored::wrap)
          .toList();

  private Spares() {}

  /** Comes after the change's other writes. */
  public static void addTo(AccountChange change) {
    for (Row write : change.command().getRows().getRowsList()) {
      if (KEPT.stream().anyMatch(write.getKey()::startsWith)) {
        Row keyless = write.toBuilder().clearKey().build();
        change.write(Stored.put(Keys.SPARE.of(write.getKey()), keyless.toByteString()));
      }
    }
  }

  public static boolean is(Row row) {
    return row.getKey().startsWith(TABLE);
  }

  public static Row writeOf(Row spare) {
    return Stored.parse(Row.parser(), spare.getValue().toByteArray()).toBuilder()
        .setKey(spare.getKey().substring(TABLE.size()))
        .build();
  }
}
