package org.lattice.domain.lead;

import java.util.List;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.host.ReceivedSubmission;
import org.lattice.domain.inner.HomeLink;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.shard.Neighbours;
import org.lattice.protocol.proto.FederationProto.Packet;

/** A shard that only hosts. The home has the links, and speaks of them to users and operators. */
final class ThroughHome implements Outside, HomeLink.Host {
  private final LeaderParts parts;
  private final Ledger ledger;
  private final HomeLink homeLink;
  private final Hosting hosting;

  ThroughHome(LeaderParts parts, Neighbours neighbours) {
    this.parts = parts;
    this.ledger = parts.term().ledger();
    this.homeLink =
        new HomeLink(
            parts.term(), parts.time(), parts.background(), neighbours, parts.publishing(), this);
    this.hosting = new Hosting(parts, homeLink, () -> !ledger.isRecovering());
  }

  @Override
  public void start(long termNumber, Health before) {
    homeLink.start(termNumber);
  }

  @Override
  public void close() {}

  @Override
  public List<Ledger.Listener> listeners() {
    return hosting.listeners();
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
    return Health.getDefaultInstance();
  }

  @Override
  public List<PeerStatus> statuses() {
    return List.of();
  }

  @Override
  public void connected(PeerChannel link) {
    hosting.publisher().connected(link);
  }

  @Override
  public void disconnected(PeerChannel link) {
    hosting.publisher().disconnected(link);
  }

  @Override
  public void granted(PeerChannel link) {
    hosting.publisher().granted(link);
  }

  @Override
  public void receive(PeerChannel link, Packet packet) {
    parts.signerGate().receive(link.peer(), packet);
    hosting.receive(
        link,
        packet,
        packet.hasSubmission()
            ? ReceivedSubmission.parse(packet.getSubmission(), link.peer(), ledger.domain(), null)
            : null);
  }

  @Override
  public Publisher.Sent sentTo(String peer) {
    return hosting.publisher().sentTo(peer);
  }
}
