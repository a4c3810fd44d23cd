package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** What an account writes after being told that an earlier write is held comes after that. */
class HeldOrderTest extends CallStory {
  private static final int WRITES = 8;
  private static final int STEADY = 100;

  /** At the author's domain. */
  enum Fault {
    NONE,
    NEW_LEADER,
    RESTART
  }

  @Test
  void aSmallWriteDoesNotOvertakeALargeOne() {
    setRelay(200, 1);
    holdWrites();

    assertSavedInOrder();
  }

  @Test
  void theOrderOutlastsAnOutage() {
    federation.linkDown(A);
    holdWrites();
    federation.runFor(ofSeconds(30));
    federation.heal(A);

    assertSavedInOrder();
  }

  @Test
  void theOrderOutlastsARestartOfEveryNode() {
    federation.linkDown(A);
    holdWrites();
    federation.runFor(ofMinutes(2));
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));
    federation.heal(A);

    assertSavedInOrder();
  }

  @Test
  void aRefusedWriteHoldsUpNoOther() {
    federation.linkDown(A);
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    var refused = write(BOB, "removal").apply(PAD, removal);
    federation.runFor(ofSeconds(1));
    holdWrites();
    federation.heal(A);

    assertThat(answer(refused)).isEqualTo("forbidden");
    federation.await("the next is saved", ofSeconds(1), () -> alice.version() > 1);
    assertSavedInOrder();
  }

  @Test
  void steadyWritesDoNotWaitARoundTripEach() {
    setRelay(200, 1);
    holdWrites(STEADY, _ -> "Resolved.");

    federation.await("all are saved", ofSeconds(5), () -> alice.version() > STEADY);
    assertSavedInOrder(STEADY, _ -> "Resolved.");
  }

  @Test
  void theOrderOutlastsLossAndTheHostsNewLeader() {
    federation.linkDown(A);
    IntFunction<String> texts = n -> n % 23 == 0 ? "Firing. ".repeat(1000) : "Resolved.";
    holdWrites(STEADY, texts);
    var delays = LinkDelays.of(List.of(A, B), (_, _) -> 50);
    var lossy =
        new Impairment(
            delays, 20, new Impairment.Loss(0.2, 0), 0.1, new Impairment.Reorder(0.3, 80), 10);
    federation.changeRelays(faults -> faults.impair(lossy));
    federation.heal(A);
    federation.await("some are saved", ofSeconds(60), () -> alice.version() > 10);
    federation.domain(A).leader().kill();

    assertSavedInOrder(STEADY, texts);
  }

  @Test
  void aRefusalAmongThoseOnTheirWayHoldsUpNoOther() {
    setRelay(200, 1);
    var before = post(BOB, "before", "Firing.");
    federation.runFor(ofMillis(50));
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    var refused = write(BOB, "removal").apply(PAD, removal);
    federation.runFor(ofMillis(50));
    holdWrites(WRITES, _ -> "Resolved.");

    assertThat(await(before)).isInstanceOf(Outcome.Saved.class);
    assertThat(answer(refused)).isEqualTo("forbidden");
    federation.await("all are saved", ofSeconds(1), () -> alice.version() == WRITES + 2);
    assertSavedInOrder(WRITES, _ -> "Resolved.");
  }

  @Test
  void anEditDoesNotOvertakeAnInvitation() {
    federation.linkDown(A);
    holdWrites();
    var invited = write(BOB, "invitation").apply(PAD, invitation("cat@a.test"));
    federation.runFor(ofSeconds(1));
    var edited = write(BOB, "edit").apply(PAD, insertAt(1, 0));
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    assertThat(version(edited)).isGreaterThan(version(invited));
  }

  @Test
  void typingDoesNotOvertakeAnInvitation() {
    OpenConversation bob = typist();
    federation.linkDown(A);
    holdWrites();
    var invited = write(BOB, "invitation").apply(PAD, invitation("cat@a.test"));
    federation.runFor(ofSeconds(1));
    User.type(bob, "k");
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    long version = version(invited);
    federation.runFor(ofSeconds(5));
    assertThat(alice.version()).isEqualTo(version + 1);
  }

  @Test
  void steadyInvitationsDoNotHoldUpTyping() {
    OpenConversation bob = typist();
    setRelay(200, 1);
    for (int n = 0; n < 40; n++) {
      var _ = write(BOB, "invitation " + n).apply(PAD, invitation("cat" + n + "@a.test"));
      federation.runFor(ofMillis(100));
      if (n == 5) {
        User.type(bob, "k");
      }
    }

    assertThat(User.text(alice)).isEqualTo(">kk");
  }

  @Test
  void aStepDownToReaderWaitsForTypingButNotForWhatWaitsForIt() {
    OpenConversation bob = typist();
    federation.linkDown(A);
    for (int n = 0; n < 100; n++) {
      User.type(bob, "k");
      federation.runFor(ofMillis(50));
    }
    var stepDown = write(BOB, "step down").apply(PAD, role(BOB, Role.READER));
    federation.runFor(ofSeconds(1));
    var later = post(BOB, "later", "Too late.");
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    assertThat(version(stepDown)).isEqualTo(103);
    assertThat(answer(later)).isEqualTo("forbidden");
  }

  @Test
  void aSecondHeldChangeOfRoleAddsNobodyAgain() {
    federation.linkDown(A);
    var first = write(BOB, "first").apply(PAD, role(ANN, Role.READER));
    federation.runFor(ofSeconds(1));
    var second = write(BOB, "second").apply(PAD, role(ANN, Role.EDITOR));
    save(new Op.RemoveParticipant(ANN));
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    assertThat(List.of(answer(first), answer(second))).containsOnly("removed");
  }

  @Test
  void aWriteDoesNotOvertakeARemovalInAnEditor() {
    OpenConversation bob = typist();
    federation.linkDown(A);
    for (int n = 0; n < 100; n++) {
      User.type(bob, "k");
      federation.runFor(ofMillis(50));
    }
    bob.edit(editor -> editor.removeParticipant(ANN));
    federation.runFor(ofSeconds(1));
    var secret = post(BOB, "secret", "A secret.");
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    assertThat(version(secret)).isEqualTo(104);
  }

  @Test
  void editorsThatChangePeopleByTurnsDoNotWaitForEachOther() {
    List<OpenConversation> editors = List.of(typist(), typist());
    federation.linkDown(A);
    for (int n = 0; n < 6; n++) {
      String guest = "cat" + n + "@a.test";
      federation.enrol(guest);
      User.type(editors.get(n % 2), "k");
      federation.runFor(ofMillis(200));
      editors.get(n % 2).edit(editor -> editor.setParticipant(guest, Role.READER));
      federation.runFor(ofMillis(200));
      var _ = write(BOB, guest).apply(PAD, invitation("dan" + n + "@a.test"));
      federation.runFor(ofMillis(200));
    }
    federation.heal(A);

    federation.await("all are saved", ofSeconds(10), () -> alice.version() == 3 + 6 * 3);
  }

  @ParameterizedTest
  @EnumSource
  void aRemovalKeepsItsPlaceAmidTyping(Fault fault) {
    List<OpenConversation> editors = List.of(typist(), typist());
    federation.linkDown(A);
    federation.runFor(ofSeconds(10));
    for (int n = 0; n < 40; n++) {
      User.type(editors.getFirst(), "k");
      federation.runFor(ofMillis(50));
    }
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ANN)));
    var _ = write(BOB, "removal").apply(PAD, removal);
    federation.runFor(ofSeconds(1));
    User.type(editors.getLast(), "s");
    federation.runFor(ofSeconds(1));
    strike(fault);
    federation.heal(A);

    assertThat(version(write(BOB, "removal").apply(PAD, removal))).isEqualTo(44);
    federation.await("all is saved", ofSeconds(10), () -> alice.version() == 45);
  }

  @ParameterizedTest
  @EnumSource
  void anEditorsRemovalStaysBehindTheInvitation(Fault fault) {
    OpenConversation bob = typist();
    federation.linkDown(A);
    federation.runFor(ofSeconds(10));
    User.type(bob, "k");
    federation.runFor(ofSeconds(1));
    Change invitation = invitation("cat@a.test");
    var _ = write(BOB, "invitation").apply(PAD, invitation);
    federation.runFor(ofSeconds(1));
    bob.edit(editor -> editor.removeParticipant("cat@a.test"));
    federation.runFor(ofSeconds(1));
    strike(fault);
    federation.heal(A);

    assertThat(version(write(BOB, "invitation").apply(PAD, invitation))).isEqualTo(4);
    federation.await("all is saved", ofSeconds(10), () -> alice.version() == 5);
  }

  private void strike(Fault fault) {
    if (fault == Fault.NEW_LEADER) {
      federation.domain(B).leader().kill();
    } else if (fault == Fault.RESTART) {
      federation.runFor(ofMinutes(2));
      federation.domain(B).nodes().forEach(SimulatedNode::kill);
      federation.domain(B).nodes().forEach(SimulatedNode::restart);
    }
    federation.runFor(ofSeconds(10));
  }

  @Test
  void refusedWritesDoNotWaitARoundTripEach() {
    setRelay(200, 1);
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    for (int n = 0; n < 40; n++) {
      var _ = write(BOB, "removal " + n).apply(PAD, removal);
      federation.runFor(ofMillis(20));
    }
    var _ = post(BOB, "post", "Firing.");

    federation.await("it is saved", ofSeconds(3), () -> alice.version() == 2);
  }

  @Test
  void aChangeBehindADepartureHoldsUpNoOtherEditor() {
    OpenConversation typing = typist();
    OpenConversation leaving = federation.user(BOB).open(PAD);
    federation.runFor(ofSeconds(1));
    federation.linkDown(A);
    federation.runFor(ofSeconds(10));
    User.type(typing, "k");
    federation.runFor(ofSeconds(1));
    leaving.edit(editor -> editor.removeParticipant(BOB));
    federation.runFor(Duration.ZERO);
    leaving.edit(editor -> editor.removeParticipant(ANN));
    federation.runFor(ofSeconds(1));
    federation.domain(B).leader().kill();
    federation.runFor(ofSeconds(10));
    federation.heal(A);
    federation.runFor(ofSeconds(30));

    assertThat(User.text(alice)).isEqualTo(">kk");
  }

  /** An editor of Bob's whose first delta is saved. */
  private OpenConversation typist() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.runFor(ofSeconds(1));
    User.type(bob, "k");
    federation.runFor(ofSeconds(2));
    return bob;
  }

  private long version(CompletableFuture<Outcome> write) {
    return ((Outcome.Saved) await(write)).version();
  }

  private Change invitation(String address) {
    federation.enrol(address);
    return role(address, Role.EDITOR);
  }

  private static Change role(String address, Role role) {
    return new Change.Plain(List.of(new Op.SetParticipant(address, role)));
  }

  private void holdWrites() {
    holdWrites(WRITES, HeldOrderTest::largeAndSmall);
  }

  private void holdWrites(int count, IntFunction<String> texts) {
    String token = federation.account(BOB).token();
    for (int n = 0; n < count; n++) {
      SimulatedNode node = nodeOf(BOB);
      var caller = new Write.Caller(BOB, token, "key " + n, 0);
      assertThat(await(post(new Write(node.domain(), node.process(), caller), texts.apply(n))))
          .isInstanceOf(Outcome.Held.class);
    }
  }

  private void assertSavedInOrder() {
    assertSavedInOrder(WRITES, HeldOrderTest::largeAndSmall);
  }

  private void assertSavedInOrder(int count, IntFunction<String> texts) {
    assertThat(
            IntStream.range(0, count)
                .mapToObj(n -> await(post(write(BOB, "key " + n), texts.apply(n))))
                .map(outcome -> ((Outcome.Saved) outcome).version()))
        .isSorted();
  }

  private static String largeAndSmall(int n) {
    return n % 2 == 0 ? "Firing. ".repeat(1000) : "Resolved.";
  }

  private static CompletableFuture<Outcome> post(Write write, String text) {
    return write.apply(PAD, message(write, 0, text));
  }
}
