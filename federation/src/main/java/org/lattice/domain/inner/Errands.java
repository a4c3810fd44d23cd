package org.lattice.domain.inner;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.protocol.proto.FederationProto.LoanRequest;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * What several homes and one peer say to each other of third domains' conversations, on one
 * connection. A lender has one request and one page open for the whole domain, so the homes that
 * borrow take turns.
 */
final class Errands {
  /** A home that has been answered, and asks nothing more for this long, is done with its page. */
  private static final long TURN_NANOS = SECOND;

  final List<Leg> legs = new ArrayList<>(0);
  private final PeerChannel link;
  private final Alarm turnEnd;
  private final SequencedMap<Leg, LoanRequest> waiting = new LinkedHashMap<>(0);
  private @Nullable Leg borrower;
  private boolean asking;

  /** The home that owes the peer an answer. */
  private @Nullable Leg lender;

  Errands(Loop loop, PeerChannel link) {
    this.link = link;
    this.turnEnd = new Alarm(loop, this::passTurn);
  }

  void divide(Packet packet, Routing routing) {
    for (var head : packet.getComparisonsList()) {
      if (Names.isConversation(head.getConversation())) {
        holding(ShardKey.ofPeer(Names.hostOf(head.getConversation())))
            .ifPresent(leg -> routing.to(leg).addComparisons(head));
      }
    }
    if (routing.takesNamesToRoot(packet)) {
      holding(0)
          .ifPresent(
              root ->
                  routing
                      .to(root)
                      .addAllNameRequests(packet.getNameRequestsList())
                      .addAllDisplayNames(packet.getDisplayNamesList()));
    }
    if (packet.hasLoanRequest()) {
      lend(packet.getLoanRequest());
    }
    if (packet.hasLoan() && asking && borrower != null) {
      asking = false;
      borrower.carry(Packet.newBuilder().setLoan(packet.getLoan()));
      turnEnd.after(TURN_NANOS);
    }
  }

  /** For a packet that a home has cut. Takes out what must wait. */
  void passing(Leg leg, Packet.Builder packet) {
    if (packet.hasLoan()) {
      lender = null;
    }
    if (!packet.hasLoanRequest()) {
      return;
    }
    if (leg.equals(borrower) && !packet.getLoanRequest().hasListAfter()) {
      asking = true;
      turnEnd.clear();
      return;
    }
    waiting.put(leg, packet.getLoanRequest());
    packet.clearLoanRequest();
    if (borrower == null || leg.equals(borrower)) {
      passTurn();
    }
  }

  void forgetEnded() {
    legs.removeIf(leg -> leg.shard.session.isOver());
    waiting.keySet().retainAll(legs);
    if (lender != null && !legs.contains(lender)) {
      refuse();
    }
  }

  void close() {
    turnEnd.cancel();
  }

  private void passTurn() {
    turnEnd.clear();
    Map.Entry<Leg, LoanRequest> next = waiting.pollFirstEntry();
    borrower = next == null ? null : next.getKey();
    asking = next != null;
    if (next != null) {
      link.out().setLoanRequest(next.getValue());
    }
  }

  private void lend(LoanRequest request) {
    if (lender != null) {
      link.blame("asks for more than one loan at once");
      return;
    }
    lender = holding(ShardKey.ofPeer(request.getHost())).orElse(null);
    if (lender == null) {
      refuse();
      return;
    }
    Carried.Builder carried = Carried.newBuilder().setPeerKey(link.peerKeyInfo());
    carried.getPacketBuilder().setLoanRequest(request);
    lender.tell(Event.newBuilder().setCarried(carried));
  }

  /** The peer never repeats a request, but tries again after a refusal. */
  private void refuse() {
    lender = null;
    link.out().setLoan(Loan.getDefaultInstance());
  }

  private Optional<Leg> holding(long key) {
    return legs.stream()
        .filter(leg -> leg.shard.keys.contains(key) && !leg.shard.session.isBehind())
        .findFirst();
  }
}
