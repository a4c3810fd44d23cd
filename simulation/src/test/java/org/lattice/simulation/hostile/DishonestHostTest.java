package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Keyring;

/** A host can order or withhold edits, but cannot forge, move or replay them. */
class DishonestHostTest extends HostileStory {
  private final ScriptedHistory pad = evesPad("pad");
  private final List<String> refusals = new ArrayList<>();

  static Stream<Arguments> forgeriesAndNodes() {
    return Stream.of(Forgery.values())
        .flatMap(forgery -> Stream.of(Arguments.of(forgery, true), Arguments.of(forgery, false)));
  }

  @ParameterizedTest
  @MethodSource("forgeriesAndNodes")
  void aReaderNeverSeesAForgeryAndAGoodCopyLiftsTheStop(Forgery forgery, boolean onLeader) {
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, B, onLeader).open(pad.id());

    forgery.commit(pad, CAROL, trust);
    evil.publish(B, pad, 2);

    assertThat(awaitStop(B, pad.id()).reason()).contains("version 3", forgery.complaint());
    federation.await("bob is told", () -> bob.status().getState() == Status.State.STOPPED);
    pause(10);
    assertThat(bob.version()).isEqualTo(2);
    assertOthersCarryOn();

    evil.shelve(B, pad.branchAt(2).type(CAROL, "oh "), 1);
    awaitText(bob, "oh hi>");
    assertThat(stopped(B, pad.id())).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aForgeryThatNobodyWasReadingIsCaughtAtTheFirstRead(Forgery forgery) {
    var bob = user(BOB, B, false);
    forgery.commit(pad, CAROL, trust);
    evil.publish(B, pad, 0);
    federation.await("it is stored", () -> head(B, pad.id()).version() >= 2);

    OpenConversation open = bob.open(pad.id());

    assertThat(awaitStop(B, pad.id()).reason()).contains("version 3", forgery.complaint());
    assertThat(text(open)).isEqualTo("hi>");
  }

  @ParameterizedTest
  @EnumSource
  void aForgeryThatNobodyEverReadsIsStillReported(Forgery forgery) {
    forgery.commit(pad, CAROL, trust);
    evil.shelve(B, pad, 3);
    evil.push(B, List.of(pad.segment(0, 3).bytes()));

    assertThat(awaitStop(B, pad.id()).reason()).containsPattern("version [23]");
    // An invitation is stored at once, and a stored block keeps what is signed and replays.
    boolean keepsItsStart =
        forgery == Forgery.WRITTEN_FOR_ANOTHER_HISTORY
            || forgery == Forgery.WRONG_REBASE
            || forgery == Forgery.BY_A_NON_PARTICIPANT;
    assertThat(head(B, pad.id()).version()).isEqualTo(keepsItsStart ? 2 : 0);
  }

  @Test
  void aForgedRemovalThatIsCutLeavesTheConversationInTheInbox() {
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    ScriptedHistory good = pad.branchAt(2).type(CAROL, "oh ");
    Delta removal = pad.draft(CAROL, 2, List.of(new Op.RemoveParticipant(BOB)));
    pad.order(removal, pad.sign(pad.draft(CAROL, "other"), trust.keyring(C)));
    evil.publish(B, pad, 2);
    awaitStop(B, pad.id());

    evil.shelve(B, good, 1);
    awaitText(bob, "oh hi>");

    InboxQuery all = new InboxQuery("", null, "", 10);
    assertThat(federation.domain(B).call(node -> new Inbox(node, BOB).list(all)).conversations())
        .extracting(Summary::id)
        .contains(pad.id());
  }

  @Test
  void aHeadMustBeSignedByTheHost() {
    evil.shelve(B, List.of(pad.segment(0, 2, trust.keyring(C))), pad.signerInfos());
    evil.push(B, List.of(pad.segment(0, 2, trust.keyring(C)).bytes()));

    assertThat(awaitStop(B, pad.id()).reason()).contains("signed by c.test, not evil.test");
  }

  @Test
  void aKeyThatTheHostNeverSuppliesIsReported() {
    evil.withholdSigner(trust.untrusted(C).own().id());
    Forgery.AUTHOR_SIGNED_BY_AN_UNTRUSTED_ROOT.commit(pad, CAROL, trust);
    evil.publish(B, pad, 0);

    assertThat(awaitStop(B, pad.id()).reason()).contains("does not supply");
  }

  @Test
  void onlyTheHostMaySendUpdatesEvenGenuineOnes() {
    ScriptedHistory theirs = script(A + "/theirs").create(ALICE, Forgery.TEXT, List.of(BOB));

    evil.publish(B, theirs, 0);

    awaitBlame(B, EVIL, "does not host");
    assertThat(head(B, theirs.id()).version()).isZero();
    assertThat(status(B).stopped()).isEmpty();
  }

  @Test
  void nobodyMaySendAHostItsOwnHistory() {
    evil.publish(A, script(A + "/own").create(ALICE, Forgery.TEXT, List.of(EVE)), 0);

    awaitBlame(A, EVIL, "does not host");
    assertThat(head(A, A + "/own").version()).isZero();
  }

  @Test
  void onlyTheHostsSignatureRefusesAnEdit() {
    OpenConversation bob = typeWithoutAnswer();
    Refusal refusal = refusal(bob).build();
    Refusal genuine = signed(refusal, trust.keyring(EVIL));

    for (Refusal forged :
        List.of(
            signed(refusal, trust.keyring(A)),
            genuine.toBuilder().setReason("Another reason.").build(),
            refusal)) {
      evil.send(B, Packet.newBuilder().addRefusals(forged));
    }
    awaitBlame(B, EVIL, "refusal without a valid signature");
    pause(1);
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);

    evil.send(B, Packet.newBuilder().addRefusals(genuine));
    federation.await("bob is refused", () -> refusals.equals(List.of("mine")));
  }

  @Test
  void aRefusalCannotFillTheLogWithItsReason() {
    OpenConversation bob = typeWithoutAnswer();
    Refusal wordy = refusal(bob).setReason("no ".repeat(1 << 20)).build();

    evil.send(B, Packet.newBuilder().addRefusals(signed(wordy, trust.keyring(EVIL))));

    awaitBlame(B, EVIL, "malformed refusal");
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);
  }

  @Test
  void aThirdDomainCannotRefuseForTheHost() {
    OpenConversation bob = user(BOB, 0).open(A + "/calm", keepingRefusals());
    federation.linkDown(A);
    type(bob, "mine");
    federation.await("it is held", () -> bob.saveState() == SaveState.HELD);

    for (String signer : List.of(EVIL, A)) {
      Refusal refusal = signed(refusal(bob).build(), trust.keyring(signer));
      evil.send(B, Packet.newBuilder().addRefusals(refusal));
    }
    pause(1);
    federation.heal(A);

    federation.await("it is saved", () -> bob.saveState() == SaveState.SAVED);
    assertThat(refusals).isEmpty();
    pause(1);
  }

  /** Field case 5. */
  @Test
  void oneStuckConversationHoldsUpNoOtherOfItsHost() {
    List<ScriptedHistory> others = Stream.of("p", "q", "r", "s").map(this::evesPad).toList();
    others.forEach(other -> evil.publish(B, other, 0));
    evil.publish(B, pad, 0);
    var bob = user(BOB, B, false);
    OpenConversation stuck = bob.open(pad.id());
    List<OpenConversation> open = others.stream().map(other -> bob.open(other.id())).toList();

    ScriptedHistory good = pad.branchAt(2).type(CAROL, "oh ");
    Forgery.WRONG_REBASE.commit(pad, CAROL, trust);
    evil.publish(B, pad, 2);
    for (int round = 0; round < 50; round++) {
      ScriptedHistory other = others.get(round % others.size()).type(EVE, "x");
      OpenConversation reader = open.get(round % others.size());
      evil.publish(B, other, other.version() - 1);
      federation.await("it arrives", PROMPTLY, () -> reader.version() == other.version());
      pause(1);
    }
    awaitStop(B, pad.id());
    assertThat(status(B).stopped()).hasSize(1);

    evil.publish(B, good, 2);
    awaitText(stuck, "oh hi>");
    assertThat(status(B).stopped()).isEmpty();
  }

  /** Field case 5, where the bad copy is already stored when the next update contradicts it. */
  @Test
  void aDamagedCopyIsNotMistakenForAFork() {
    evil.publish(B, pad, 0);
    pause(2);
    ScriptedHistory damaged = pad.branchAt(2).type(EVE, Forgery.TEXT);
    pad.type(EVE, "a").type(EVE, "b");
    ByteString bad = damaged.segment(2, 3).signed(requireNonNull(pad.segment(2, 3).head())).bytes();

    evil.push(B, List.of(bad));
    evil.publish(B, pad, 3);

    awaitText(user(BOB, 0).open(pad.id()), "bahi>");
    assertThat(stopped(B, pad.id())).isEmpty();
  }

  private OpenConversation typeWithoutAnswer() {
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, 0).open(pad.id(), keepingRefusals());
    type(bob, "mine");
    federation.await("it is held", () -> bob.saveState() == SaveState.HELD);
    return bob;
  }

  private ConversationListener keepingRefusals() {
    return new ConversationListener() {
      @Override
      public void refused(Unsaved edits, String code, String reason) {
        refusals.add(edits.text());
      }
    };
  }

  private static Refusal.Builder refusal(OpenConversation open) {
    return Refusal.newBuilder()
        .setConversation(open.id())
        .setAuthor(BOB)
        .setWriter(open.writer().id())
        .setNumber(1)
        .setCode("forbidden")
        .setReason("No.");
  }

  private static Refusal signed(Refusal refusal, Keyring signer) {
    return refusal.toBuilder()
        .setProof(signer.sign(List.of(Leaves.refusal(refusal))).getFirst())
        .build();
  }
}
