package org.lattice.domain.follow;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.Links;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.protocol.proto.FederationProto.LoanRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * Gives another follower's {@link Borrower} what it may read of a host that this domain cannot
 * reach either. A stopped copy may be a branch that its host gave up, and is never lent. Nor is a
 * borrowed one, which may be newer than the audience that we know.
 */
public final class Lender {
  static final int HEADS_PER_PAGE = 128;

  private final Ledger ledger;
  private final Histories histories;
  private final BackgroundWork background;
  private final Links links;
  private final Audiences audiences;
  private final Map<String, Lending> lendings = new HashMap<>();

  public Lender(Ledger ledger, BackgroundWork background, Links links, Audiences audiences) {
    this.ledger = ledger;
    this.histories = ledger.histories();
    this.background = background;
    this.links = links;
    this.audiences = audiences;
  }

  public void receive(PeerChannel link, LoanRequest request) {
    String host = request.getHost();
    if (Names.isDomain(host) && !host.equals(ledger.domain()) && !host.equals(link.peer())) {
      lendings.computeIfAbsent(link.peer(), _ -> new Lending(link)).take(request);
    } else {
      link.blame("sent a malformed request for a loan");
    }
  }

  public void disconnected(PeerChannel link) {
    Lending lending = lendings.remove(link.peer());
    if (lending != null) {
      lending.closed = true;
    }
  }

  private static boolean isLendable(ConversationCopy copy) {
    return copy.stop() == null && !copy.isBorrowed() && !copy.isErased();
  }

  /** One connection's requests. */
  private final class Lending {
    private final PeerChannel link;

    /** The last page: all that the peer may ask for. */
    private final Map<String, Head> page = new LinkedHashMap<>();

    private String after = "";
    private @Nullable ReadableEnd reading;
    private boolean busy;
    private boolean closed;

    Lending(PeerChannel link) {
      this.link = link;
    }

    void take(LoanRequest request) {
      if (busy) {
        link.blame("asks for more than one loan at once");
        return;
      }
      busy = true;
      if (request.hasListAfter()) {
        page.clear();
        after = request.getListAfter();
        reading = null;
      }
      background.add(() -> !closed && step(request), () -> !closed && send(Loan.newBuilder()));
    }

    /** Returns whether more remains to be done. */
    private boolean step(LoanRequest request) {
      return switch (request.getKindCase()) {
        case LIST_AFTER -> list(request.getHost());
        case AFTER -> send(Loan.newBuilder().setSegment(segment(request.getAfter())));
        case KIND_NOT_SET -> send(signers(request));
      };
    }

    private boolean list(String host) {
      ReadableEnd readable = reading;
      if (readable == null) {
        List<String> next = ledger.cache().ids(host + "/", after, 1);
        if (next.isEmpty() || page.size() == HEADS_PER_PAGE) {
          var listing = Listing.newBuilder().addAllHeads(page.values()).setMore(!next.isEmpty());
          Loan.Builder loan = Loan.newBuilder().setListing(listing);
          Vouching corrections = page.isEmpty() ? null : ledger.hostClocks().statement(host);
          return send(corrections == null ? loan : loan.addVouchings(corrections));
        }
        after = next.getFirst();
        reading = new ReadableEnd(after, link);
        return true;
      }
      ConversationCopy copy = ledger.cache().glance(after);
      if (!isLendable(copy)) {
        reading = null;
      } else if (readable.isOutdated(copy, histories)) {
        reading = new ReadableEnd(after, link);
      } else if (!readable.advance(copy, histories)) {
        reading = null;
        // Only someone who shares a conversation learns how we stand with its host.
        if (readable.end().getVersion() > 0) {
          if (!mayLend(host)) {
            page.clear();
            return send(Loan.newBuilder());
          }
          page.put(after, readable.end());
        }
      }
      return true;
    }

    private boolean mayLend(String host) {
      return (!ledger.trusts(host) || links.to(host).isLost()) && audiences.includes(host, link);
    }

    private ByteString segment(Head from) {
      Head end = page.get(from.getConversation());
      if (end == null || from.getVersion() < 0 || from.getVersion() >= end.getVersion()) {
        return ByteString.EMPTY;
      }
      ConversationCopy copy = ledger.cache().glance(end.getConversation());
      if (!isLendable(copy)
          || copy.version() < end.getVersion()
          || !histories.hashAt(copy, end.getVersion()).equals(end.getHash())) {
        return ByteString.EMPTY;
      }
      Histories.Block block = histories.blockAfter(copy, from.getVersion());
      return block.end() <= end.getVersion() ? block.bytes() : ByteString.EMPTY;
    }

    private Loan.Builder signers(LoanRequest request) {
      Loan.Builder loan = Loan.newBuilder();
      for (ByteString id : Iterables.limit(request.getSignersList(), SignerGate.MOST_PER_PACKET)) {
        Signer signer = page.isEmpty() ? null : ledger.signers().find(id);
        if (signer != null) {
          loan.addSignerInfos(signer.info());
          Vouching vouching = ledger.vouchings().find(request.getHost(), id);
          if (vouching != null) {
            loan.addVouchings(vouching);
          }
        }
      }
      return loan;
    }

    /** Returns false: nothing remains to be done. */
    private boolean send(Loan.Builder loan) {
      link.addSource(
          _ -> {
            busy = false;
            link.sendPaced(Packet.newBuilder().setLoan(loan), Traffic.BULK, true);
            return false;
          },
          Traffic.BULK);
      return false;
    }
  }
}
