package org.lattice.protocol;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * A segment that is neither compressed nor decoded: what goes into a {@link Pack}, and comes out.
 */
public final class PlainSegment {
  final SegmentParts parts;
  private final Pack.Extent extent;

  PlainSegment(SegmentParts parts, int entries) {
    this.parts = parts;
    long bytes = (long) parts.body().size() + parts.head().size();
    this.extent = new Pack.Extent(parts.after(), parts.after() + entries, bytes);
  }

  /** Of bytes that were parsed before. Null if they hold anything that this form would lose. */
  public static @Nullable PlainSegment of(ByteString segment) {
    return SegmentCodec.plain(segment);
  }

  public Pack.Extent extent() {
    return extent;
  }

  /** The host's signature. */
  public @Nullable Proof head() {
    return SegmentCodec.head(parts);
  }

  public Segment decode() {
    return SegmentCodec.decodeAgain(parts.write());
  }

  /** As it is sent. */
  public ByteString encode() {
    return SegmentCodec.compressed(parts, (int) extent.entries()).write();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PlainSegment that && parts.equals(that.parts);
  }

  @Override
  public int hashCode() {
    return parts.hashCode();
  }
}
