package org.lattice.domain.host;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ServedPacks;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.Packets;
import org.lattice.protocol.proto.FederationProto.BundleRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Serves one peer's requests for bundles during one connection, in order. The first is either being
 * read, or being sent as bulk.
 */
final class BundleFeed implements PacedSender.Source {
  /** Of entries in one packet. A follower of one core takes them in about two milliseconds. */
  private static final int PLAIN_PACKET_BYTES = 64 << 10;

  private final Loop loop;
  private final PeerChannel link;
  private final ServedPacks packs;
  private final Counter versions;
  private final Counter sentBytes;
  private final ArrayDeque<BundleRequest> requests = new ArrayDeque<>(0);
  private ServedPacks.@Nullable Bundle bundle;
  private int sentPieces;

  BundleFeed(Loop loop, PeerChannel link, ServedPacks packs) {
    this.loop = loop;
    this.link = link;
    this.packs = packs;
    this.versions = loop.meters().counter("bundled_entries_sent", "To peers that catch up.");
    this.sentBytes = loop.meters().counter("bundled_bytes_sent", "Of those entries, as packed.");
  }

  void request(BundleRequest request) {
    if (requests.size() == Packets.MOST_OPEN_BUNDLES) {
      link.blame("wants more bundles at once than it may");
      loop.execute(link.whileConnected(link::restart));
    } else if (requests.add(request) && requests.size() == 1) {
      readFirst();
    }
  }

  @Override
  public boolean sendNext(int packetBytes) {
    if (bundle == null) {
      return false;
    }
    List<ServedPacks.Piece> pieces = bundle.pieces();
    Packet.Builder packet = Packet.newBuilder();
    int bytes = 0;
    int plainBytes = 0;
    while (sentPieces < pieces.size() && bytes < packetBytes && plainBytes < PLAIN_PACKET_BYTES) {
      ServedPacks.Piece piece = pieces.get(sentPieces++);
      packet.addPacks(piece.packed());
      bytes += piece.packed().getSerializedSize();
      plainBytes += piece.plainBytes();
      versions.add(piece.versions());
    }
    sentBytes.add(bytes);
    boolean more = sentPieces < pieces.size();
    if (!more) {
      packet.addBundlesSent(requests.remove().getId());
      bundle = null;
      sentPieces = 0;
      if (!requests.isEmpty()) {
        readFirst();
      }
    }
    link.sendPaced(packet, Traffic.BULK, false);
    return more;
  }

  private void readFirst() {
    Runnable send = link.whileConnected(() -> link.addSource(this, Traffic.BULK));
    packs.read(
        new ServedPacks.Member(link.peer(), link.level()),
        requests.getFirst().getHeldList(),
        read -> {
          bundle = read;
          send.run();
        });
  }
}
