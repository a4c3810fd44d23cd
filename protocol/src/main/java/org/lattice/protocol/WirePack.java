package org.lattice.protocol;

import static org.lattice.protocol.SegmentCodec.MAX_EXPANSION;
import static org.lattice.protocol.SegmentParts.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.FederationProto.Packed;

/**
 * A {@link Pack} between domains. Its reader trusts nothing, and it may expand no more than a
 * compressed segment may, since credit and queues count the bytes that arrive.
 */
public final class WirePack {
  /** What the packs of one packet may state that they hold. */
  public static final int MOST_PACKET_BYTES = 256 << 10;

  /** No honest pack's columns are twice as long as what it holds. */
  private static final int COLUMN_BYTES_PER_BYTE = 2;

  private WirePack() {}

  /** Null unless a peer will read exactly these consecutive segments from it. */
  public static @Nullable Packed of(List<PlainSegment> segments) {
    ByteString pack = Pack.of(segments, WirePack::padded, WirePack::read);
    return pack == null
        ? null
        : Packed.newBuilder()
            .setConversation(segments.getFirst().parts.conversation())
            .setPack(pack)
            .build();
  }

  /** The segments in one packet's packs, each as {@link Segment#parse} gives it. */
  public static List<Segment> parse(List<Packed> packs) throws BadHistoryException {
    List<Segment> segments = new ArrayList<>(packs.size());
    long bytes = 0;
    try {
      for (Packed packed : packs) {
        ByteString pack = packed.getPack();
        bytes += Pack.extent(pack).bytes();
        check(bytes <= MOST_PACKET_BYTES, "its packet holds too much");
        for (PlainSegment plain : read(packed.getConversation(), pack)) {
          segments.add(Segment.parse(plain));
        }
      }
    } catch (IOException | RuntimeException e) {
      throw new BadHistoryException("a pack cannot be read: " + e.getMessage());
    }
    return segments;
  }

  /** A lone typist's history would expand too much. Readers ignore what follows the columns. */
  private static ByteString padded(ByteString pack) {
    long lacking = Math.ceilDiv(Pack.extent(pack).bytes(), MAX_EXPANSION) - pack.size();
    return lacking <= 0 ? pack : pack.concat(ByteString.copyFrom(new byte[(int) lacking]));
  }

  private static List<PlainSegment> read(String conversation, ByteString pack) throws IOException {
    CodedInputStream in = pack.newCodedInput();
    Pack.Extent extent = Pack.readExtent(in);
    check(
        Pack.isPack(pack)
            && extent.isSmall()
            && extent.bytes() <= (long) MAX_EXPANSION * pack.size(),
        "it states a bad size");
    return Pack.read(conversation, extent, in, COLUMN_BYTES_PER_BYTE * extent.bytes());
  }
}
