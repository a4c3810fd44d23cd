package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.Witness;
import org.lattice.platform.Store;

/**
 * Whose invitations an account does not want, and those that it has <i>declined</i> for that. See
 * journal/blocking-invitations.md.
 */
public final class Blocks {
  private static final int NOTED_BYTES = 3 * Long.BYTES;

  private Blocks() {}

  /** {@code sole} is the only copy that says so, which may have ended before the block did. */
  public record Note(long sinceMillis, @Nullable Witness sole) {}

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

  /** Whether it arrived after a restore, and so may be from a time when its block was lifted. */
  public static boolean wasDeclinedInHindsight(Store store, String conversation, String address) {
    byte[] row = store.get(Keys.DECLINED.of(conversation, address));
    return row != null && row.length >= 2 * Long.BYTES;
  }

  /** Of one that was declined in hindsight. Later changes of role leave this version as it is. */
  public static long firstDeclinedAt(Store store, String conversation, String address) {
    return Keys.number(
        requireNonNull(store.get(Keys.DECLINED.of(conversation, address))), Long.BYTES);
  }

  /** The log index at which that version arrived. 0 if it is not in hindsight, or not known. */
  public static long firstArrivedAt(Store store, String conversation, String address) {
    byte[] row = store.get(Keys.DECLINED.of(conversation, address));
    return row == null || row.length < 3 * Long.BYTES ? 0 : Keys.number(row, 2 * Long.BYTES);
  }

  /** {@code first} is 0 unless it is in hindsight. */
  static byte[] declined(long version, long first, long arrived) {
    byte[] row = Longs.toByteArray(version);
    return first == 0
        ? row
        : Bytes.concat(row, Longs.toByteArray(first), Longs.toByteArray(arrived));
  }

  public static long madeMillis(byte[] row) {
    return Longs.fromByteArray(row);
  }

  /** A block's row with a note, which counts until the next restore after that log index. */
  public static byte[] withStoodSince(byte[] row, long millis, long index) {
    return with(row, new Note(millis, null), index);
  }

  public static byte[] with(byte[] row, Note note, long index) {
    byte[] witness = note.sole() == null ? Keys.NOTHING : note.sole().toByteArray();
    return ByteBuffer.allocate(NOTED_BYTES + witness.length)
        .putLong(madeMillis(row))
        .putLong(Restores.before(index))
        .putLong(note.sinceMillis())
        .put(witness)
        .array();
  }

  /** What old data said of a block at the last restore before that log index, if anything. */
  public static @Nullable Note note(byte[] row, long index) {
    if (row.length < NOTED_BYTES || Keys.number(row, Long.BYTES) != Restores.before(index)) {
      return null;
    }
    byte[] witness = Arrays.copyOfRange(row, NOTED_BYTES, row.length);
    return new Note(
        Keys.number(row, 2 * Long.BYTES),
        witness.length == 0 ? null : Stored.parse(Witness.parser(), witness));
  }

  /** Since when a block had stood at the last restore before that log index, if that is sure. */
  public static OptionalLong stoodSince(byte[] row, long index) {
    Note note = note(row, index);
    return note == null || note.sole() != null
        ? OptionalLong.empty()
        : OptionalLong.of(note.sinceMillis());
  }

  /** The rows of the account's blocks that apply to an inviter. */
  public static Stream<byte[]> against(Store store, String address, String inviter) {
    return Stream.of(inviter, Names.domainOf(inviter))
        .filter(_ -> !inviter.equals(address))
        .flatMap(target -> Stream.ofNullable(store.get(Keys.BLOCKED.of(address, target))));
  }

  /** By the blocks that were made up to that time, which only entries of format 4 go by. */
  static boolean bars(Store store, String address, String inviter, long entryMillis) {
    return against(store, address, inviter).anyMatch(row -> madeMillis(row) <= entryMillis);
  }
}
