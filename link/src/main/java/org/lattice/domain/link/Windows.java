package org.lattice.domain.link;

import java.util.function.IntSupplier;
import org.lattice.domain.budget.Commons;

/**
 * The memory behind all of a leader's {@link Credit}. Each peer is sure of an equal share. With
 * hundreds of peers that is too little for a busy conversation, so those that use more borrow it.
 * The homes that a node leads divide both.
 */
final class Windows {
  private static final long SHARED_BYTES = 16 << 20;
  static final long LENT_BYTES = 24 << 20;

  static final long ALL_BYTES = Credit.KINDS * SHARED_BYTES + LENT_BYTES;
  static final long LARGEST_BYTES = 4 << 20;

  private static final long SMALLEST_BYTES = 48 << 10;

  /** What idle peers together may send at once, and one of them. */
  private static final long BURSTS_BYTES = 2 << 20;

  private static final long LARGEST_BURST_BYTES = 512 << 10;

  private final IntSupplier peers;
  private final Commons.Stake loans;
  private final long sharedBytes;
  private long lent;

  Windows(IntSupplier peers, Commons.Stake loans) {
    this.loans = loans;
    this.sharedBytes = SHARED_BYTES * loans.wholeBytes() / LENT_BYTES;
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
    return Math.min(
        LARGEST_BYTES, each(sharedBytes) + Math.max(0, loans.mostBytes() - lent + borrowed));
  }

  /** Replaces a loan by the one that this much unused credit needs, and returns that. */
  long lend(long borrowed, long unusedBytes) {
    long needed = Math.max(0, unusedBytes - each(sharedBytes));
    lent += needed - borrowed;
    loans.holds(lent);
    return needed;
  }

  private long each(long bytes) {
    return loans.evenPart(bytes) / Math.max(1, peers.getAsInt());
  }
}
