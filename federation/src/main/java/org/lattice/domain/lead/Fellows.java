package org.lattice.domain.lead;

import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.follow.Audiences;
import org.lattice.domain.follow.Borrower;
import org.lattice.domain.follow.Comparisons;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.Lender;
import org.lattice.domain.inner.Arrivals;
import org.lattice.domain.inner.HomeLink;
import org.lattice.domain.inner.NameRoute;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.Links;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.setup.Environment;
import org.lattice.platform.Senders;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * A home's dealings with domains that may have another home: comparisons and loans with the other
 * followers of its hosts, and people's names while their {@link NameRoute} leads to the root. With
 * several homes, all of them go by the inner links, also for its own peers.
 */
final class Fellows implements HomeLink.User {
  final Comparisons comparisons;
  private final Ledger ledger;
  private final SignerGate signerGate;
  private final Links links;
  private final Borrower borrower;
  private final Lender lender;
  private final @Nullable HomeLink homes;

  /** Takes the packets that ask for people's names, or tell them. */
  BiConsumer<PeerChannel, Packet> names = (_, _) -> {};

  /** {@code caughtUp} says whether nothing is missing of a connected host's. */
  Fellows(
      LeaderParts parts,
      Environment environment,
      FetchParts fetching,
      Links links,
      Audiences audiences,
      Predicate<String> caughtUp) {
    LeaderTerm term = parts.term();
    this.ledger = term.ledger();
    this.signerGate = parts.signerGate();
    this.links = links;
    this.borrower = new Borrower(term, fetching, environment.keyring(), links, this::to, caughtUp);
    this.lender = new Lender(term.ledger(), parts.background(), links, audiences);
    this.comparisons =
        new Comparisons(
            term, signerGate, parts.background(), this::to, id -> caughtUp.test(Names.hostOf(id)));
    this.homes =
        term.ledger().keys().peers().equals(Senders.ALL)
            ? null
            : parts.homeLink(environment.neighbours(), this);
  }

  void start(long termNumber, Arrivals arrivals) {
    borrower.start();
    if (homes != null) {
      homes.start(termNumber, arrivals);
    }
  }

  PeerChannel to(String peer) {
    return homes == null ? links.to(peer) : homes.open(peer);
  }

  /** From one of this home's own links. */
  void heard(PeerChannel link, Packet packet) {
    if (homes == null) {
      act(link, packet);
    }
  }

  void lost(PeerChannel link) {
    if (homes == null) {
      disconnected(link);
    }
  }

  @Override
  public void disconnected(PeerChannel link) {
    borrower.disconnected(link);
    lender.disconnected(link);
  }

  @Override
  public void receive(PeerChannel link, Packet packet, boolean signed) {
    int favours = packet.getSignerInfosCount() + packet.getSignerRequestsCount();
    if (favours > 0 && link.grants(Math.min(favours, SignerGate.MOST_PER_PACKET))) {
      signerGate.receive(link.peer(), packet);
      signerGate.answer(packet.getSignerRequestsList(), link.out());
    }
    act(link, packet);
  }

  private void act(PeerChannel link, Packet packet) {
    packet.getComparisonsList().forEach(head -> comparisons.receive(link, head));
    if (NameRoute.carries(packet) && NameRoute.leadsToRoot(ledger)) {
      names.accept(link, packet);
    }
    if (packet.hasLoanRequest()) {
      lender.receive(link, packet.getLoanRequest());
    }
    if (packet.hasLoan()) {
      borrower.receive(link, packet.getLoan());
    }
  }
}
