package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.protocol.proto.FederationProto.LoanRequest;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * One pass of a {@link Borrower} through what one follower holds of one host's, a segment at a
 * time. Each is checked as if it came from the host. A bad one is the lender's fault, so it stops
 * no conversation.
 */
final class Borrowing {
  private final LeaderTerm term;
  private final FetchParts fetching;
  private final Screening screening;
  private final Link link;
  private final String host;
  private final BooleanSupplier hostIsGone;
  private final Consumer<Boolean> ended;

  /** What is left of the last page. */
  private final ArrayDeque<Head> page = new ArrayDeque<>();

  private String listedThrough = "";
  private boolean more = true;
  private boolean whole = true;

  /** Takes the answer to the open request. */
  private @Nullable Consumer<Loan> awaiting;

  /** {@code ended} hears whether nothing was left out. It never does if the connection ends. */
  Borrowing(
      LeaderTerm term,
      FetchParts fetching,
      Link link,
      String host,
      BooleanSupplier hostIsGone,
      Consumer<Boolean> ended) {
    this.term = term;
    this.fetching = fetching;
    this.screening = new Screening(term.loop(), term.ledger(), fetching.signerGate());
    this.link = link;
    this.host = host;
    this.hostIsGone = hostIsGone;
    this.ended = ended;
  }

  void start() {
    next();
  }

  void receive(Loan loan) {
    Consumer<Loan> taker = awaiting;
    awaiting = null;
    if (taker != null && hostIsGone.getAsBoolean()) {
      taker.accept(loan);
    } else if (taker != null) {
      ended.accept(false);
    }
  }

  private void next() {
    while (!page.isEmpty() && !isWanted(page.getFirst())) {
      page.removeFirst();
    }
    if (!page.isEmpty()) {
      String id = page.getFirst().getConversation();
      Head.Builder held = Head.newBuilder().setConversation(id).setVersion(copy().version());
      ask(LoanRequest.newBuilder().setAfter(held), this::segment);
    } else if (more) {
      ask(LoanRequest.newBuilder().setListAfter(listedThrough), this::listed);
    } else {
      ended.accept(whole);
    }
  }

  private boolean isWanted(Head head) {
    ConversationCopy copy = term.ledger().cache().glance(head.getConversation());
    return copy.stop() == null && copy.version() < head.getVersion();
  }

  private void ask(LoanRequest.Builder request, Consumer<Loan> taker) {
    awaiting = taker;
    link.out().setLoanRequest(request.setHost(host));
  }

  private void listed(Loan loan) {
    Listing listing = loan.getListing();
    if (!loan.hasListing()) {
      ended.accept(false);
    } else if (listing.getHeadsCount() > Lender.HEADS_PER_PAGE
        || (listing.getMore() && listing.getHeadsCount() == 0)
        || !listing.getHeadsList().stream().allMatch(this::isOfHost)) {
      link.blame("sent a malformed list of the conversations of " + host);
      ended.accept(false);
    } else {
      page.addAll(listing.getHeadsList());
      more = listing.getMore();
      listedThrough = page.isEmpty() ? listedThrough : page.getLast().getConversation();
      next();
    }
  }

  private boolean isOfHost(Head head) {
    String id = head.getConversation();
    return Names.isConversation(id) && Names.isHostedBy(id, host);
  }

  private void segment(Loan loan) {
    if (loan.getSegment().isEmpty()) {
      skip();
      return;
    }
    try {
      take(ReceivedSegment.parse(loan.getSegment(), null), Integer.MAX_VALUE);
    } catch (BadHistoryException e) {
      turnDown(e);
    }
  }

  /** {@code unknownBefore} signers were missing when the lender was last asked for them. */
  private void take(ReceivedSegment received, int unknownBefore) throws BadHistoryException {
    Segment segment = received.segment();
    ConversationCopy copy = copy();
    if (!segment.conversation().equals(copy.id()) || segment.after() > copy.version()) {
      throw new BadHistoryException("it sent another segment than was asked for");
    }
    if (segment.end() <= copy.version() || copy.stop() != null) {
      skip(); // Another lender may have been quicker.
      return;
    }
    if (!segment.hashAt(copy.version()).equals(copy.hash())) {
      throw new BadHistoryException("it holds another history up to version " + copy.version());
    }
    List<ByteString> unknown =
        screening.keys(copy, received, false).stream()
            .map(claim -> claim.proof().getSigner())
            .distinct()
            .toList();
    if (unknown.isEmpty()) {
      term.ledger().signers().signatures().verify(segment);
      log(segment);
    } else if (unknown.size() < unknownBefore) {
      List<ByteString> asked = unknown.stream().limit(SignerGate.MOST_PER_PACKET).toList();
      ask(
          LoanRequest.newBuilder().addAllSigners(asked),
          loan -> signers(loan, received, unknown.size()));
    } else {
      throw new BadHistoryException(
          "version " + segment.end() + " needs a key that is not trusted here, or not supplied");
    }
  }

  private void signers(Loan loan, ReceivedSegment received, int unknown) {
    // A vouching counts only if the host signed it. Corrections could be old ones.
    Packet.Builder ofHost = Packet.newBuilder().addAllSignerInfos(loan.getSignerInfosList());
    loan.getVouchingsList().stream()
        .filter(vouching -> vouching.getCorrectionsCount() == 0)
        .forEach(ofHost::addVouchings);
    int offered = Math.max(ofHost.getSignerInfosCount(), ofHost.getVouchingsCount());
    if (!link.grants(Math.min(offered, SignerGate.MOST_PER_PACKET))) {
      skip();
      return;
    }
    fetching.signerGate().receive(host, ofHost.build());
    try {
      take(received, unknown);
    } catch (BadHistoryException e) {
      turnDown(e);
    }
  }

  /** The note makes every later leader ask the host about it. */
  private void log(Segment segment) {
    long recency = fetching.time().recency(host, segment.outline().timeMillis());
    Command.Builder append =
        Appends.command(term.ledger().domain(), segment, true, recency).toBuilder();
    append.getAppendBuilder().setBorrowed(true);
    fetching.time().reserve();
    byte[] note = Keys.LACKING.of(segment.conversation());
    term.rounds().add(Stored.write(Stored.put(note, ByteString.EMPTY)));
    term.rounds().add(append.build(), link.whileConnected(this::next));
  }

  private void turnDown(BadHistoryException problem) {
    link.blame(copy().id() + ": " + problem.getMessage());
    skip();
  }

  /** Leaves the conversation to a later pass. */
  private void skip() {
    whole = false;
    page.removeFirst();
    next();
  }

  private ConversationCopy copy() {
    return term.ledger().conversation(page.getFirst().getConversation());
  }
}
