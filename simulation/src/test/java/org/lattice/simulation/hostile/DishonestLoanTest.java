package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Loan;
import org.lattice.protocol.proto.FederationProto.LoanRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.Forgery;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.trust.proto.TrustProto.Proof;

/** A scripted follower of a.test lends to c.test, or borrows from it. */
class DishonestLoanTest extends HostileStory {
  private final OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(CAROL, EVE));

  @BeforeEach
  void spread() {
    pause(5);
  }

  @AfterEach
  void bringTheHostBack() {
    federation.heal(A);
    pause(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inventedHistoryIsNotTakenAndStopsNothing(boolean withHostsProof) throws Refusal {
    Segment invented = invention(withHostsProof);
    SimulatedDomain restored = federation.domain(C);
    ByteString backup = restored.call(_ -> restored.backUp(restored.leader()));
    federation.linkDown(A);
    restored.restore(backup, 3);

    next(Packet::hasLoanRequest);
    Loan.Builder page = Loan.newBuilder();
    page.getListingBuilder().addHeads(head(alice.id(), 2));
    evil.send(C, Packet.newBuilder().setLoan(page));
    assertThat(next(Packet::hasLoanRequest).getLoanRequest().getAfter().getVersion()).isEqualTo(1);
    evil.send(C, Packet.newBuilder().setLoan(Loan.newBuilder().setSegment(invented.bytes())));

    awaitBlame(C, EVIL, withHostsProof ? "was not signed by a.test" : "evil.test, not a.test");
    assertThat(head(C, alice.id()).version()).isEqualTo(1);
    assertThat(status(C).stopped()).isEmpty();
  }

  @Test
  void nothingIsLentWhileTheHostAnswers() {
    assertThat(ask(LoanRequest.newBuilder().setListAfter("")).hasListing()).isFalse();
    assertThat(segmentAfter(alice.id(), 0)).isEmpty();
  }

  @Test
  void nothingIsLentThatTheAskerMayNotRead() {
    String others = user(ALICE, 0).create("others", ">", List.of(CAROL)).id();
    alice.edit(edit -> edit.removeParticipant(EVE));
    pause(1);
    type(alice, "secret");
    pause(10);
    federation.linkDown(A);
    pause(30);

    assertThat(ask(LoanRequest.newBuilder().setListAfter("")).getListing().getHeadsList())
        .extracting(head -> head.getConversation() + " " + head.getVersion())
        .containsExactly(alice.id() + " 2");
    assertThat(Stored.segment(segmentAfter(alice.id(), 1)).end()).isEqualTo(2);
    assertThat(segmentAfter(alice.id(), 2)).isEmpty();
    assertThat(segmentAfter(alice.id(), -1)).isEmpty();
    assertThat(segmentAfter(others, 0)).isEmpty();
  }

  private ByteString segmentAfter(String id, long version) {
    return ask(LoanRequest.newBuilder().setAfter(head(id, version))).getSegment();
  }

  private Loan ask(LoanRequest.Builder request) {
    evil.send(C, Packet.newBuilder().setLoanRequest(request.setHost(A)));
    return next(Packet::hasLoan).getLoan();
  }

  private Packet next(Predicate<Packet> kind) {
    int before = evil.heard().size();
    federation.await(
        "c.test sends it",
        Duration.ofMinutes(1),
        () -> evil.heard().stream().skip(before).anyMatch(kind));
    return evil.heard().stream().skip(before).filter(kind).findFirst().orElseThrow();
  }

  private static Head.Builder head(String id, long version) {
    return Head.newBuilder().setConversation(id).setVersion(version);
  }

  /** A version 2 in Alice's name, which fits the document. */
  private Segment invention(boolean withHostsProof) throws Refusal {
    Delta delta =
        Delta.of(
            new WriterId(ALICE, 9),
            1,
            1,
            alice.hash(),
            ByteString.EMPTY,
            List.of(insert(0, Forgery.TEXT)));
    Entry entry = Entry.of(delta, delta.ops(), evil.wallMillis());
    Version version = new Version(2, entry, entry.hashAfter(alice.hash()), null);
    ByteString leaf =
        Leaves.head(
            alice.id(), withHostsProof ? 1 : 2, withHostsProof ? alice.hash() : version.hash());
    Proof proof = trust.keyring(withHostsProof ? A : EVIL).sign(List.of(leaf)).getFirst();
    return new Segment(alice.id(), alice.hash(), List.of(version), proof);
  }
}
