package org.lattice.domain.link;

import java.util.function.IntSupplier;

/**
 * The memory behind all of a leader's {@link Credit}. Each peer is sure of an equal share. With
 * hundreds of peers that is too little for a busy conversation, so those that use more borrow it.
 */
final class Windows {
  private static final long SHARED_BYTES = 16 << 20;
  private static final long LENT_BYTES = 24 << 20;

  static final long ALL_BYTES = Credit.KINDS * SHARED_BYTES + LENT_BYTES;
  static final long LARGEST_BYTES = 4 << 20;

  private static final long SMALLEST_BYTES = 48 << 10;

  /** What idle peers together may send at once, and one of them. */
  private static final long BURSTS_BYTES = 2 << 20;

  private static final long LARGEST_BURST_BYTES = 512 << 10;

  private final IntSupplier peers;
  private long lent;

  Windows(IntSupplier peers) {
    this.peers = peers;
  }

  /** The window of a peer that has sent nothing lately. */
  long idleBytes(boolean congested) {
    return congested
        ? SMALLEST_BYTES
        : Math.clamp(each(BURSTS_BYTES), SMALLEST_BYTES, LARGEST_BURST_BYTES);
  }

  /** The largest window for one who has borrowed this much already. */
  long mostBytes(long borrowed) {
    return Math.min(LARGEST_BYTES, each(SHARED_BYTES) + Math.max(0, LENT_BYTES - lent + borrowed));
  }

  /** Replaces a loan by the one that this much unused credit needs, and returns that. */
  long lend(long borrowed, long unusedBytes) {
    long needed = Math.max(0, unusedBytes - each(SHARED_BYTES));
    lent += needed - borrowed;
    return needed;
  }

  private long each(long bytes) {
    return bytes / Math.max(1, peers.getAsInt());
  }
}
