package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.stream.Stream;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * Whose invitations an account does not want, and those that it has <i>declined</i> for that. See
 * journal/blocking-invitations.md.
 */
public final class Blocks {
  private Blocks() {}

  /** The target is an address or a domain. */
  public static Row row(String address, String target, long sinceMillis) {
    return Stored.put(
        Keys.BLOCKED.of(address, target), Stored.wrap(Longs.toByteArray(sinceMillis)));
  }

  /** The version that made the invitation, if that was declined and still stands. Otherwise 0. */
  public static long declinedAt(Store store, String conversation, String address) {
    byte[] row = store.get(Keys.DECLINED.of(conversation, address));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** By the blocks that were made up to that time, which only entries of format 4 go by. */
  static boolean bars(Store store, String address, String inviter, long entryMillis) {
    return !inviter.equals(address)
        && Stream.of(inviter, Names.domainOf(inviter))
            .map(target -> store.get(Keys.BLOCKED.of(address, target)))
            .anyMatch(row -> row != null && Longs.fromByteArray(row) <= entryMillis);
  }
}
