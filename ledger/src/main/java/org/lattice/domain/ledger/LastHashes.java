package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.crypto.Hashes;

/**
 * The history hashes of the last versions that a document went through. Every delta's base is
 * checked against one, and finding it in the history would take a read or a decoding. The further
 * behind a conversation's typists are, the more are kept.
 */
final class LastHashes {
  private static final int FEWEST = 8;
  private static final int MOST = 1024;

  /** A version's place is its number modulo the capacity, which is a power of two. */
  private byte[] ring = Keys.NOTHING;

  /** It holds the versions after the first of these, up to the second. */
  private long after;

  private long end;

  void add(long version, ByteString hash) {
    if (ring.length == 0) {
      ring = new byte[FEWEST * Hashes.BYTES];
    }
    after = version == end + 1 ? Math.max(after, version - capacity()) : version - 1;
    end = version;
    hash.copyTo(ring, offset(ring, version));
  }

  boolean has(long version, ByteString hash) {
    return holds(version)
        && hash.equals(UnsafeByteOperations.unsafeWrap(ring, offset(ring, version), Hashes.BYTES));
  }

  @Nullable ByteString find(long version) {
    if (holds(version)) {
      return ByteString.copyFrom(ring, offset(ring, version), Hashes.BYTES);
    }
    long behind = end - version;
    if (ring.length > 0 && behind >= capacity() && behind < MOST) {
      grow(2 * (int) Long.highestOneBit(behind));
    }
    return null;
  }

  void clear() {
    ring = Keys.NOTHING;
    after = 0;
    end = 0;
  }

  int weight() {
    return capacity() * Hashes.BYTES;
  }

  private boolean holds(long version) {
    return version > after && version <= end;
  }

  private void grow(int capacity) {
    byte[] larger = new byte[capacity * Hashes.BYTES];
    for (long version = after + 1; version <= end; version++) {
      System.arraycopy(ring, offset(ring, version), larger, offset(larger, version), Hashes.BYTES);
    }
    ring = larger;
  }

  private int capacity() {
    return ring.length / Hashes.BYTES;
  }

  private static int offset(byte[] ring, long version) {
    return (int) (version * Hashes.BYTES & (ring.length - 1));
  }
}
