package org.lattice.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.protocol.proto.FederationProto.History;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Pull;

/** The bounds on one packet. A frame's size alone would allow millions of tiny items. */
public final class Packets {
  private static final int MOST_ITEMS = 65_536;

  /** Apart from the last of a list, which may be as large as any segment. */
  private static final int MOST_SEGMENT_BYTES = 256 << 10;

  private Packets() {}

  public static boolean isOversized(Packet packet) {
    long items =
        (long) packet.getReceiptsCount()
            + packet.getRefusalsCount()
            + packet.getPush().getHeadsCount()
            + packet.getPush().getSegmentsCount()
            + packet.getListing().getHeadsCount();
    for (Pull pull : packet.getPullsList()) {
      items += 1 + pull.getRangesCount();
    }
    long segmentBytes = bytesBeforeLast(packet.getPush().getSegmentsList());
    int parts = 0;
    for (History history : packet.getHistoriesList()) {
      items += 1 + history.getHeadsCount() + history.getSegmentsCount();
      segmentBytes += bytesBeforeLast(history.getSegmentsList());
      parts += history.getSegmentsCount() > 0 ? 1 : 0;
    }
    return items > MOST_ITEMS || segmentBytes > MOST_SEGMENT_BYTES || parts > 1;
  }

  private static long bytesBeforeLast(List<ByteString> segments) {
    long bytes = 0;
    for (int i = 0; i < segments.size() - 1; i++) {
      bytes += segments.get(i).size();
    }
    return bytes;
  }
}
