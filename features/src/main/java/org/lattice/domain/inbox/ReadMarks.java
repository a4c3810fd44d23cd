package org.lattice.domain.inbox;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.platform.Store;

/**
 * How far each account has read each conversation.
 *
 * <p>A cut or a restore can give a version's number to another entry. So a mark is a version and
 * the start of its hash, and counts only while the history has that. One in borrowed history is
 * followed by a second, from before the loan. Earlier releases stored a bare version.
 */
public final class ReadMarks {
  private ReadMarks() {}

  /** The last version of the present history that the account has surely read. */
  public static long version(Ledger ledger, String address, ConversationCopy copy) {
    byte[] row = ledger.store().get(Keys.READ.of(address, copy.id()));
    if (row == null) {
      return 0;
    }
    long sure = ledger.cache().restores().firstAmbiguous(copy) - 1;
    ByteBuffer marks = ByteBuffer.wrap(row);
    while (marks.hasRemaining()) {
      long version = marks.getLong();
      if (version <= sure) {
        return version;
      }
      Long stamp = marks.hasRemaining() ? marks.getLong() : null;
      if (version <= copy.version() && (stamp == null || stamp == stamp(ledger, copy, version))) {
        return version;
      }
    }
    return sure;
  }

  /** Whether a stored version and hash are of the history that the document follows. */
  static boolean isOfHistory(Ledger ledger, Conversation document, long version, ByteString hash) {
    ConversationCopy copy = ledger.conversation(document.id());
    return version <= copy.version()
        && (version < ledger.cache().restores().firstAmbiguous(copy)
            || Blanks.agree(ledger.histories().hashAt(copy, version), hash));
  }

  /** Whether the account is known to have read it all. It needs no copy in memory. */
  static boolean isAt(Store store, String address, Place place) {
    byte[] row = store.get(Keys.READ.of(address, place.conversation()));
    if (row == null) {
      return place.version() == 0;
    }
    ByteBuffer mark = ByteBuffer.wrap(row);
    return mark.getLong() == place.version()
        && (!mark.hasRemaining() || mark.getLong() == place.stamp());
  }

  /** Null if there is nothing to raise. It has no effect if another mark gets in first. */
  public static @Nullable Command raise(
      Ledger ledger, String address, ConversationCopy copy, long version) {
    if (version > copy.version() || version <= version(ledger, address, copy)) {
      return null;
    }
    byte[] key = Keys.READ.of(address, copy.id());
    byte[] old = ledger.store().get(key);
    byte[] row = mark(ledger, copy, version);
    if (copy.versionBeforeLoan() < version) {
      row = Bytes.concat(row, mark(ledger, copy, copy.versionBeforeLoan()));
    }
    return Stored.write(Stored.put(key, Stored.wrap(row))).toBuilder()
        .addExpected(old == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(old)))
        .build();
  }

  private static byte[] mark(Ledger ledger, ConversationCopy copy, long version) {
    return Bytes.concat(
        Longs.toByteArray(version), Longs.toByteArray(stamp(ledger, copy, version)));
  }

  private static long stamp(Ledger ledger, ConversationCopy copy, long version) {
    return Place.stamp(ledger.histories().hashAt(copy, version));
  }
}
