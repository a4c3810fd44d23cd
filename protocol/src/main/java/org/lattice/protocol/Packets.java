package org.lattice.protocol;

import org.lattice.protocol.proto.FederationProto.Packet;

/** The bounds on one packet. A frame's size alone would allow millions of tiny items. */
public final class Packets {
  /** Conversations in one request for a bundle. */
  public static final int MOST_BUNDLED = 128;

  /** Requests for bundles that a connection may have open. */
  public static final int MOST_OPEN_BUNDLES = 16;

  private static final int MOST_ITEMS = 65_536;

  /** Apart from the last, which may be as large as any segment. */
  private static final int MOST_SEGMENT_BYTES = 256 << 10;

  private Packets() {}

  public static boolean isOversized(Packet packet) {
    long items =
        (long) packet.getRefusalsCount()
            + packet.getReceiptsCount()
            + packet.getWantsCount()
            + packet.getHostWordsCount()
            + packet.getMemberWordsCount()
            + packet.getSegmentsCount()
            + packet.getPacksCount()
            + packet.getBundlesSentCount()
            + packet.getHeadsCount()
            + packet.getListing().getHeadsCount()
            + packet.getAnswersCount()
            + packet.getReport().getHeadsCount();
    long segmentBytes = 0;
    for (int i = 0; i < packet.getSegmentsCount() - 1; i++) {
      segmentBytes += packet.getSegments(i).size();
    }
    return items > MOST_ITEMS
        || segmentBytes > MOST_SEGMENT_BYTES
        || packet.getBundleRequestsCount() > MOST_OPEN_BUNDLES
        || packet.getBundleRequestsList().stream()
            .anyMatch(one -> one.getHeldCount() > MOST_BUNDLED);
  }

  /** Whether nothing in it is worth sending again when it is lost. */
  public static boolean holdsOnlyCursors(Packet packet) {
    return packet.getCursorsCount() == 0
        ? packet.getSerializedSize() == 0
        : packet.toBuilder().clearCursors().build().getSerializedSize() == 0;
  }
}
