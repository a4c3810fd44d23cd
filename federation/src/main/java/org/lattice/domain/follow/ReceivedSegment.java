package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Limits;
import org.lattice.domain.ledger.Appends.Verified;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * A segment from a peer, after the work that any thread can do.
 *
 * @param lagMillis how far the clock that dates its entries is behind that of its sender's frames
 * @param verified its signatures are good. Whether their keys are trusted is still to be judged.
 * @param keysCountUntilMillis up to this time its keys are known to pass {@link Screening}
 * @param command what logs it, encoded, if a spare core has made that
 */
public record ReceivedSegment(
    Segment segment,
    long lagMillis,
    boolean verified,
    long keysCountUntilMillis,
    @Nullable ByteString command) {

  /** With {@code signatures}, it also checks them, which then no node of the domain need do. */
  public static ReceivedSegment parse(ByteString bytes, @Nullable Signatures signatures)
      throws BadHistoryException {
    return of(Segment.parse(bytes), signatures);
  }

  /** As {@link #parse}, for one that has just been read. */
  public static ReceivedSegment of(Segment segment, @Nullable Signatures signatures) {
    try {
      var _ = Signatures.claims(segment);
      if (signatures != null) {
        signatures.verify(segment);
      }
      return new ReceivedSegment(segment, 0, signatures != null, 0, null);
    } catch (BadHistoryException _) {
      // A signer may only be unknown as yet. Anything worse is found again, and acted on, later.
      return new ReceivedSegment(segment, 0, false, 0, null);
    }
  }

  public ReceivedSegment lagging(long millis) {
    return millis == 0
        ? this
        : new ReceivedSegment(
            segment,
            Math.clamp(millis, -Limits.MAX_INTEGER, Limits.MAX_INTEGER),
            verified,
            0,
            null);
  }

  /** Without what would only take memory while it waits. */
  ReceivedSegment unprepared() {
    return new ReceivedSegment(segment, lagMillis, verified, 0, null);
  }

  /**
   * With the work done that the loop would do for a segment that continues its conversation. The
   * loop then reads none of its entries, each of which it would have to fetch from this core.
   */
  public ReceivedSegment prepared(FetchParts fetching, String ownDomain, long wallMillis) {
    return new ReceivedSegment(
        segment,
        lagMillis,
        verified,
        Screening.keysCountUntil(segment, fetching.signerGate(), wallMillis),
        Appender.encode(this, verified ? Verified.ALL : Verified.NONE, ownDomain, fetching.time()));
  }
}
