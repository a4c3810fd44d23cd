package org.lattice.domain.inbox;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.lattice.document.Limits;
import org.lattice.domain.ledger.ConversationCopy;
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
  static Place of(ConversationCopy copy) {
    return new Place(
        rank(copy.recency(), copy.timeMillis()),
        copy.id(),
        stamp(copy.hash()),
        copy.version(),
        copy.changedIndex());
  }

  static Place of(String conversation, ConversationRow row) {
    return new Place(
        rank(row.getRecency(), row.getTimeMs()),
        conversation,
        stamp(row.getHash()),
        row.getVersion(),
        row.getChangedIndex());
  }

  static Place decode(String conversation, ByteBuffer bytes) {
    return new Place(
        bytes.getLong(), conversation, bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(4 * Long.BYTES)
        .putLong(rank)
        .putLong(stamp)
        .putLong(version)
        .putLong(changedIndex)
        .array();
  }

  /** Rows of earlier releases have only a time, and stand below all that changed since. */
  private static long rank(long recency, long timeMillis) {
    return recency == 0 ? timeMillis : Limits.MAX_INTEGER + recency;
  }

  /** In the same order as ranks, and small enough for any JSON reader. */
  static long recency(long rank) {
    return rank - Limits.MAX_INTEGER;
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
