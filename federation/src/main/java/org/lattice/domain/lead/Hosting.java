package org.lattice.domain.lead;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.host.Declarations;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.host.Memberships;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.host.ReceivedSubmission;
import org.lattice.domain.host.Reception;
import org.lattice.domain.inner.NameRoute;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.presence.Exchange;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.protocol.proto.FederationProto.Packet;

/** A leader's work as a host, whichever way its peers are reached. */
final class Hosting {
  private final LeaderParts parts;
  private final Ledger ledger;
  private final Publisher publisher;
  private final EndedRoles endedRoles;
  private final Reception reception;
  private final Exchange exchange;
  private final Declarations declarations;
  final PeerChannels links;

  /** Takes the packets that ask for files, or bring them. */
  BiConsumer<PeerChannel, Packet> files = (_, _) -> {};

  /** Takes the packets that ask for people's names, or tell them. */
  BiConsumer<PeerChannel, Packet> names = (_, _) -> {};

  // These take the packets that may concern an erasure, as a host and as a member.
  BiConsumer<PeerChannel, Packet> memberWords = (_, _) -> {};
  BiConsumer<PeerChannel, Packet> hostWords = (_, _) -> {};

  /** {@code recovered} says whether a recovery lets it take edits. */
  Hosting(LeaderParts parts, PeerChannels links, BooleanSupplier recovered) {
    this.parts = parts;
    this.links = links;
    this.ledger = parts.term().ledger();
    this.publisher =
        new Publisher(parts.term(), parts.aside(), links, parts.signing(), parts.publishing());
    this.declarations = new Declarations(parts.term());
    this.endedRoles = new EndedRoles(parts.term(), parts.time());
    this.reception =
        new Reception(
            parts.term(),
            parts.signerGate(),
            parts.time(),
            links,
            publisher,
            () -> recovered.getAsBoolean() && endedRoles.isDone());
    this.exchange =
        new Exchange(
            parts.term().loop(),
            ledger,
            links,
            publisher::isWatched,
            shown -> parts.nodes().accept(Note.newBuilder().addAllShown(shown)));
  }

  List<Ledger.Listener> listeners() {
    return List.of(publisher, reception, endedRoles, declarations);
  }

  Publisher publisher() {
    return publisher;
  }

  Reception reception() {
    return reception;
  }

  Exchange exchange() {
    return exchange;
  }

  /** The parts of a packet that ask something of a host, and its cursors. */
  void receive(PeerChannel link, Packet packet, @Nullable ReceivedSubmission submission) {
    declarations.heard(link);
    int asked = packet.getSignerRequestsCount();
    if (asked > 0 && link.grants(Math.min(asked, SignerGate.MOST_PER_PACKET))) {
      parts.signerGate().answer(packet.getSignerRequestsList(), link.out());
    }
    publisher.receive(link, packet);
    for (var question : packet.getMembershipQuestionsList()) {
      parts
          .publishing()
          .stillLeading()
          .execute(link.whileConnected(() -> Memberships.answer(ledger, link, question)));
    }
    if (submission != null) {
      ledger
          .readAhead()
          .withEverywhere(
              submission::needs, link.whileConnected(() -> reception.submit(link, submission)));
    }
    if (packet.getFileRequestsCount() + packet.getFileAnswersCount() + packet.getFilePiecesCount()
        > 0) {
      files.accept(link, packet);
    }
    if (NameRoute.carries(packet) && !NameRoute.leadsToRoot(ledger)) {
      names.accept(link, packet);
    }
    if (packet.getMemberWordsCount() > 0) {
      memberWords.accept(link, packet);
    }
    if (packet.getCursorsCount() > 0) {
      exchange.fromPeer(link, packet.getCursorsList());
    }
  }
}
