package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** "There is no such thing" is said only once the host has said so. */
class AbsenceTest extends CallStory {
  private static final String BEA = "bea@b.test";

  @Test
  void aVersionIsNotDeniedOnAnAnswerThatWasAlreadyOnItsWay() {
    setRelay(100, 1000);
    for (int gap = 100; gap < 200; gap += 20) {
      federation.runFor(ofSeconds(1));
      long version = alice.version() + 1;
      var earlier = reads(BOB).changes(PAD, version + 1000, 1);
      federation.runFor(ofMillis(gap));
      typeUpTo(version);
      assertThat(answer(reads(BOB).changes(PAD, version, 1))).isEqualTo("ok");
      assertThat(answer(earlier)).isEqualTo("bad_request");
    }
  }

  @Test
  void anInvitationIsNotDeniedOnAnAnswerThatWasAlreadyOnItsWay() {
    federation.account(BEA);
    federation.account("eve@b.test");
    setRelay(100, 1000);
    federation.runFor(ofSeconds(1));
    open("eve@b.test", pad());
    federation.runFor(ofMillis(130));
    save(new Op.SetParticipant(BEA, Role.EDITOR));

    RawClient bea = open(BEA, pad());
    federation.runFor(ofSeconds(3));
    assertThat(closings(bea)).isEmpty();
    assertThat(bea.received(ServerMessage::hasSnapshot)).hasSize(1);
  }

  @Test
  void callsFindAnInvitationAndAVersionThatOnlyTheHostHasYet() {
    federation.account(BEA);
    setRelay(300, 1000);
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    var read = reads(BEA).document(PAD, Conversation::version);
    var written = post(BEA, "k", "hello");
    var marked = new Inbox(nodeOf(BOB).domain(), BOB).markRead(PAD, 2);
    assertThat(List.of(answer(read), answer(written), answer(marked))).containsOnly("ok");
  }

  @Test
  void aPrivateReplyMayIncludeSomeoneWhomOnlyTheParentsHostKnowsOfYet() {
    federation.account(BEA);
    setRelay(300, 1000);
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    List<Op> ops =
        List.of(new Op.SetAttribute("parent", PAD + "#1"), new Op.SetParticipant(BEA, Role.EDITOR));
    assertThat(answer(write(BOB, "k").create("b.test/aside", ops))).isEqualTo("ok");
  }

  @Test
  void anOpenOfAForkedCopyThatLacksTheInvitationIsAnswered() {
    federation.account(BEA);
    ByteString backup = backUp(A);
    typeUpTo(3);
    alice.close();
    federation.runFor(ofSeconds(3));
    federation.linkDown(B);
    federation.domain(A).restore(backup, 3);
    federation.domain(A).call(domain -> domain.operator().overrideRecovery());
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    save(new Op.SetAttribute("title", "Another"));
    federation.heal(B);
    federation.runFor(ofSeconds(40));

    RawClient bea = open(BEA, pad());
    federation.runFor(ofSeconds(5));
    assertThat(closings(bea)).containsExactly(Closed.Cause.NOT_FOUND);
  }

  @Test
  void nothingIsDeniedWhileTheHostCannotBeAsked() {
    federation.account(BEA);
    federation.linkDown(B);
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    assertThat(answer(reads(BEA).document(PAD, Conversation::version))).isEqualTo("unavailable");
    assertThat(answer(post(BEA, "k", "hello"))).isEqualTo("unavailable");

    federation.heal(B);
    federation.runFor(ofSeconds(5));
    assertThat(answer(post(BEA, "k", "hello"))).isEqualTo("ok");
  }

  @Test
  void nothingIsDeniedWhileARestoredHostRecovers() {
    ByteString backup = backUp(A);
    typeUpTo(2);
    Outcome saved = await(write(ANN, "k").apply(PAD, insertAt(2, 0)));
    federation.user(ALICE).create("new", ">", List.of(BOB));
    federation.runFor(ofSeconds(3));
    federation.linkDown(B);
    federation.domain(A).restore(backup, 3);

    assertThat(answer(write(ANN, "k").apply(PAD, insertAt(2, 0)))).isEqualTo("unavailable");
    assertThat(answer(reads(ALICE).changes(PAD, 2, 1))).isEqualTo("unavailable");
    assertThat(answer(reads(ALICE).changes("a.test/new", 0, 1))).isEqualTo("unavailable");
    RawClient client = open(ALICE, Open.newBuilder().setConversation("a.test/new"));
    federation.runFor(ofSeconds(2));

    federation.heal(B);
    federation.runFor(ofSeconds(20));
    assertThat(await(write(ANN, "k").apply(PAD, insertAt(2, 0)))).isEqualTo(saved);
    assertThat(client.received(ServerMessage::hasSnapshot)).hasSize(1);
  }
}
