package org.lattice.domain.inbox;

import com.google.common.primitives.Longs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/** How far each account has read each conversation. */
public final class ReadMarks {
  private ReadMarks() {}

  public static long version(Store store, String address, String conversation) {
    byte[] row = store.get(Keys.READ.of(address, conversation));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** Has no effect unless the mark is still at {@code from}. */
  public static Command raise(String address, String conversation, long from, long to) {
    byte[] key = Keys.READ.of(address, conversation);
    return Stored.write(row(key, to)).toBuilder()
        .addExpected(from == 0 ? Stored.delete(key) : row(key, from))
        .build();
  }

  private static Row row(byte[] key, long version) {
    return Stored.put(key, Stored.wrap(Longs.toByteArray(version)));
  }
}
