package org.lattice.domain.follow;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Appends;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Signatures.Claim;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.protocol.proto.FederationProto.LoanRequest;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * One pass of a {@link Borrower} through what one follower holds of one host's, a segment at a
 * time. Each is checked as if it came from the host. A bad one is the lender's fault, so it stops
 * no conversation.
 */
final class Borrowing {
  private static final int MOST_READ_AHEAD = 1 << 18;

  private final LeaderTerm term;
  private final FetchParts fetching;
  private final Screening screening;
  private final PeerChannel link;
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

  private CoveredHeads heads = new CoveredHeads();

  private interface Step {
    void run() throws BadHistoryException;
  }

  private interface SegmentTaker {
    void take(ReceivedSegment received) throws BadHistoryException;
  }

  /** {@code ended} hears whether nothing was left out. It never does if the connection ends. */
  Borrowing(
      LeaderTerm term,
      FetchParts fetching,
      PeerChannel link,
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
      askSegment(copy().version(), received -> take(received, Integer.MAX_VALUE));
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
      if (loan.getVouchingsCount() > 0 && link.grants(1)) {
        fetching.signerGate().receiveLentCorrections(host, loan.getVouchings(0));
      }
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

  private void askSegment(long after, SegmentTaker taker) {
    String id = page.getFirst().getConversation();
    ask(
        LoanRequest.newBuilder().setAfter(Head.newBuilder().setConversation(id).setVersion(after)),
        loan -> {
          if (loan.getSegment().isEmpty()) {
            skip();
            return;
          }
          attempt(
              () -> {
                ReceivedSegment received = ReceivedSegment.parse(loan.getSegment(), null);
                Segment segment = received.segment();
                if (!segment.conversation().equals(id) || segment.after() > after) {
                  throw new BadHistoryException("it sent another segment than was asked for");
                }
                taker.take(received);
              });
        });
  }

  /** {@code unknownBefore} signers were missing when the lender was last asked for them. */
  private void take(ReceivedSegment received, int unknownBefore) throws BadHistoryException {
    Segment segment = received.segment();
    ConversationCopy copy = copy();
    if (segment.after() > copy.version()
        || segment.end() <= copy.version()
        || copy.stop() != null) {
      skip(); // Another lender may have been quicker, or the copy cut.
      return;
    }
    if (!Blanks.agree(segment.hashAt(copy.version()), copy.hash())) {
      throw new BadHistoryException("it holds another history up to version " + copy.version());
    }
    boolean isCovered = heads.covers(segment);
    if (!isCovered && screening.hasEndedKey(copy, segment)) {
      heads = new CoveredHeads();
      readAhead(segment, 0);
      return;
    }
    Map<ByteString, Long> unknown = new LinkedHashMap<>();
    for (Claim claim : screening.keys(copy, received, false, isCovered)) {
      long at = screening.judged(copy, claim).atMillis() - Signatures.GRACE_MILLIS;
      unknown.merge(claim.proof().getSigner(), at, Math::max);
    }
    if (unknown.isEmpty()) {
      term.ledger().signers().signatures().verify(segment);
      log(segment);
    } else if (unknown.size() < unknownBefore) {
      askSigners(unknown, () -> take(received, unknown.size()));
    } else {
      throw unsupplied(segment);
    }
  }

  /** Looks for a head that counts. {@code last} has none, nor have the {@code passed} before it. */
  private void readAhead(Segment last, int passed) throws BadHistoryException {
    if (last.end() >= page.getFirst().getVersion() || passed == MOST_READ_AHEAD) {
      throw new BadHistoryException(
          "version " + last.end() + " is signed with an expired or revoked key of " + host);
    }
    heads.read(last, false, term.loop().nanos());
    askSegment(
        last.end(),
        received -> {
          Segment next = received.segment();
          ByteString key = Signatures.claims(next).getFirst().proof().getSigner();
          if (fetching.signerGate().find(key) == null) {
            askSigners(Map.of(key, Long.MAX_VALUE), () -> cover(next, passed + 1));
          } else {
            cover(next, passed + 1);
          }
        });
  }

  private void cover(Segment later, int passed) throws BadHistoryException {
    Proof head = Signatures.claims(later).getFirst().proof();
    if (screening.hasEndedKey(copy(), later)) {
      readAhead(later, passed);
    } else if (fetching.signerGate().find(head.getSigner()) != null
        && term.ledger().signers().signatures().signed(host, Leaves.head(later), head)) {
      heads.read(later, true, term.loop().nanos());
      next();
    } else {
      throw unsupplied(later);
    }
  }

  private static BadHistoryException unsupplied(Segment segment) {
    return new BadHistoryException(
        "version " + segment.end() + " needs a key that is not trusted here, or not supplied");
  }

  /** By signer, the time at which the host's word for it must hold, if that is needed. */
  private void askSigners(Map<ByteString, Long> unknown, Step then) {
    ask(
        LoanRequest.newBuilder()
            .addAllSigners(Iterables.limit(unknown.keySet(), SignerGate.MOST_PER_PACKET)),
        loan -> {
          int offered = Math.max(loan.getSignerInfosCount(), loan.getVouchingsCount());
          if (!link.grants(Math.min(offered, SignerGate.MOST_PER_PACKET))) {
            skip();
            return;
          }
          fetching.signerGate().receiveLentInfos(loan.getSignerInfosList());
          fetching.signerGate().receiveLent(host, loan.getVouchingsList(), unknown);
          attempt(then);
        });
  }

  private void attempt(Step step) {
    try {
      step.run();
    } catch (BadHistoryException e) {
      link.blame(copy().id() + ": " + e.getMessage());
      skip();
    }
  }

  /** The note makes every later leader ask the host about it. */
  private void log(Segment segment) {
    long recency = fetching.time().estimate(host, segment.outline().timeMillis());
    Command.Builder append =
        Appends.command(term.ledger().domain(), segment, true, recency).toBuilder();
    append.getAppendBuilder().setBorrowed(true);
    fetching.time().reserve();
    byte[] note = Keys.LACKING.of(segment.conversation());
    term.rounds().add(Stored.write(Stored.put(note, ByteString.EMPTY)));
    term.rounds().add(append.build(), link.whileConnected(this::next));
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
