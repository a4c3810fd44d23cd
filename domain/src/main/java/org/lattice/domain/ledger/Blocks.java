package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal.Block.Fate;
import org.lattice.platform.Store;

/**
 * Whose invitations an account does not want, and those that it has <i>declined</i> for that. See
 * journal/blocking-invitations.md.
 */
public final class Blocks {
  private static final int FATE_OFFSET = 2 * Long.BYTES;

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

  /** Whether that invitation came back after a restore, so that its block may have been lifted. */
  public static boolean wasDeclinedInHindsight(Store store, String conversation, String address) {
    byte[] row = store.get(Keys.DECLINED.of(conversation, address));
    return row != null && row.length > Long.BYTES;
  }

  static byte[] declined(long version, boolean inHindsight) {
    return Arrays.copyOf(Longs.toByteArray(version), Long.BYTES + (inHindsight ? 1 : 0));
  }

  /** A block's row with its fate, which counts until the next restore after that log index. */
  public static byte[] withFate(byte[] row, Fate fate, long index) {
    return ByteBuffer.allocate(FATE_OFFSET + 1)
        .put(row, 0, Long.BYTES)
        .putLong(Restores.before(index))
        .put((byte) fate.getNumber())
        .array();
  }

  /** What became of a block between the backup and the last restore before that log index. */
  public static Fate fate(byte[] row, long index) {
    return row.length > FATE_OFFSET && Keys.number(row, Long.BYTES) == Restores.before(index)
        ? Fate.forNumber(row[FATE_OFFSET])
        : Fate.UNKNOWN;
  }

  /** The rows of the account's blocks that apply to an inviter. */
  public static Stream<byte[]> against(Store store, String address, String inviter) {
    return Stream.of(inviter, Names.domainOf(inviter))
        .filter(_ -> !inviter.equals(address))
        .flatMap(target -> Stream.ofNullable(store.get(Keys.BLOCKED.of(address, target))));
  }

  /** By the blocks that were made up to that time, which only entries of format 4 go by. */
  static boolean bars(Store store, String address, String inviter, long entryMillis) {
    return against(store, address, inviter)
        .anyMatch(row -> Longs.fromByteArray(row) <= entryMillis);
  }
}
