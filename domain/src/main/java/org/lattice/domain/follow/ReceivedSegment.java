package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * A segment from a peer, after the work that any thread can do.
 *
 * @param verified its signatures are good. Whether their keys are trusted is still to be judged.
 */
public record ReceivedSegment(Segment segment, boolean verified) {

  /** With {@code signatures}, it also checks them, which then no node of the domain need do. */
  public static ReceivedSegment parse(ByteString bytes, @Nullable Signatures signatures)
      throws BadHistoryException {
    Segment segment = Segment.parse(bytes);
    try {
      var _ = Signatures.claims(segment);
      if (signatures != null) {
        signatures.verify(segment);
      }
      return new ReceivedSegment(segment, signatures != null);
    } catch (BadHistoryException _) {
      // A signer may only be unknown as yet. Anything worse is found again, and acted on, later.
      return new ReceivedSegment(segment, false);
    }
  }
}
