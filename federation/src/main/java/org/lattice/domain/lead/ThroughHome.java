package org.lattice.domain.lead;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.ReceivedSegment;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.host.ReceivedSubmission;
import org.lattice.domain.inner.HomeLink;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.recovery.Recovery;
import org.lattice.domain.shard.Neighbours;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.proto.FederationProto.Packet;

/** A shard that only hosts. The homes have the links, and speak of them to users and operators. */
final class ThroughHome implements Outside, HomeLink.User {
  private final LeaderParts parts;
  private final Ledger ledger;
  private final Neighbours neighbours;
  private final HomeLink homeLink;
  private final Recovery recovery;
  private final Hosting hosting;

  ThroughHome(LeaderParts parts, Neighbours neighbours) {
    this.parts = parts;
    this.neighbours = neighbours;
    this.ledger = parts.term().ledger();
    this.homeLink = parts.homeLink(neighbours, this);
    FetchParts fetching = parts.fetching();
    this.recovery = new Recovery(parts.term(), fetching, homeLink, _ -> false);
    this.hosting = new Hosting(parts, homeLink, recovery::takesEdits);
  }

  @Override
  public void start(long termNumber, Health before) {
    Restores.afterWithdrawing(
        parts.term(), () -> homeLink.start(termNumber, parts.listen(neighbours)));
  }

  @Override
  public void close() {}

  @Override
  public List<Ledger.Listener> listeners() {
    return ImmutableList.<Ledger.Listener>builder()
        .addAll(hosting.listeners())
        .add(recovery)
        .build();
  }

  @Override
  public Hosting hosting() {
    return hosting;
  }

  @Override
  public int peerCount() {
    return homeLink.connections();
  }

  @Override
  public long inboundWaitNanos() {
    return 0;
  }

  @Override
  public Health health() {
    return Health.newBuilder().addAllUnreported(recovery.unreported()).build();
  }

  @Override
  public List<PeerStatus> statuses() {
    return List.of();
  }

  @Override
  public void connected(PeerChannel link) {
    hosting.publisher().connected(link);
    recovery.connected(link);
  }

  @Override
  public void disconnected(PeerChannel link) {
    hosting.publisher().disconnected(link);
    recovery.disconnected(link);
  }

  @Override
  public void granted(PeerChannel link) {
    hosting.publisher().granted(link);
  }

  @Override
  public void receive(PeerChannel link, Packet packet, boolean signed) {
    parts.signerGate().receive(link.peer(), packet);
    hosting.receive(
        link,
        packet,
        packet.hasSubmission()
            ? ReceivedSubmission.fromHome(
                packet.getSubmission(), link.peer(), ledger.domain(), signed)
            : null);
    if (recovery.isActive() || packet.getSegmentsCount() > 0) {
      recover(link, packet);
    }
  }

  private void recover(PeerChannel link, Packet packet) {
    if (packet.getSignerInfosCount() > 0) {
      recovery.signersArrived(link);
    }
    for (ByteString segment : packet.getSegmentsList()) {
      try {
        var _ = recovery.segment(link, ReceivedSegment.parse(segment, null));
      } catch (BadHistoryException e) {
        throw new IllegalStateException("the home has parsed this", e);
      }
    }
    recovery.receive(link, packet);
  }

  @Override
  public boolean owesHistory(String peer) {
    return hosting.publisher().owesHistory(peer);
  }

  @Override
  public Publisher.Sent sentTo(String peer) {
    return hosting.publisher().sentTo(peer);
  }
}
