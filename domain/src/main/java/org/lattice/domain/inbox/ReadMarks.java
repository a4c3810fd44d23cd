package org.lattice.domain.inbox;

import com.google.common.primitives.Longs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.platform.Store;

/** How far each account has read each conversation. */
public final class ReadMarks {
  private ReadMarks() {}

  public static long version(Store store, String address, String conversation) {
    byte[] row = store.get(Keys.READ.of(address, conversation));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  public static Command write(String address, String conversation, long version) {
    byte[] key = Keys.READ.of(address, conversation);
    return Stored.write(Stored.put(key, Stored.wrap(Longs.toByteArray(version))));
  }
}
