package org.lattice.domain.inbox;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Limits;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.ConversationRow;

/**
 * Where a conversation stands in an inbox. The most recently changed comes first.
 *
 * @param rank its recency, which no wrong clock spoils
 * @param stamp the start of its history hash
 * @param changedIndex the log index of its last change
 */
record Place(long rank, String conversation, long stamp, long version, long changedIndex)
    implements Comparable<Place> {
  static final Place TOP = new Place(Long.MAX_VALUE, "", 0, 0, 0);

  /** Null if the account seems not to take part. Only the checked document can say that it does. */
  static @Nullable Place of(ConversationCopy copy, String address) {
    return copy.locals().contains(address)
        ? new Place(
            rank(copy.recency(), copy.timeMillis()),
            copy.id(),
            stamp(copy.hash()),
            copy.version(),
            copy.changedIndex())
        : null;
  }

  /** The same, without drawing an idle conversation into memory. */
  static @Nullable Place find(Ledger ledger, String conversation, String address) {
    ConversationCopy copy = ledger.cache().cached(conversation);
    if (copy != null) {
      return of(copy, address);
    }
    byte[] stored = ledger.store().get(Keys.CONVERSATION.of(conversation));
    ConversationRow row =
        Stored.parse(ConversationRow.parser(), stored == null ? Keys.NOTHING : stored);
    return row.getLocalsList().contains(address)
        ? new Place(
            rank(row.getRecency(), row.getTimeMs()),
            conversation,
            stamp(row.getHash()),
            row.getVersion(),
            row.getChangedIndex())
        : null;
  }

  /** Rows of earlier releases have only a time, and stand below all that changed since. */
  private static long rank(long recency, long timeMillis) {
    return recency == 0 ? timeMillis : Limits.MAX_INTEGER + recency;
  }

  static long stamp(ByteString hash) {
    return hash.asReadOnlyByteBuffer().getLong();
  }

  Point point() {
    return new Point(rank, conversation);
  }

  @Override
  public int compareTo(Place other) {
    int byRank = Long.compare(other.rank, rank);
    return byRank != 0 ? byRank : conversation.compareTo(other.conversation);
  }
}
