package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Known issues. Each test ends with what would be right, and passes only while that fails. */
class OpenFaultsTest extends CallStory {
  @Test
  void aSearchFindsWhatTheHostHasJustSaved() {
    typeUnwatched(" needle");

    var page =
        await(new Inbox(nodeOf(BOB).domain(), BOB).list(new InboxQuery("needle", null, "", 9)));

    stillFails(() -> assertThat(page.conversations()).hasSize(1));
  }

  @Test
  void aResumedSocketIsToldThatItIsBehind() {
    setRelay(200, Double.POSITIVE_INFINITY);
    var resume = pad().setVersion(1).setHash(await(reads(ALICE).document(PAD, one -> one.hash())));
    typeUnwatched("!");

    RawClient bob = open(BOB, resume);
    federation.await("it is resumed", () -> !bob.received(ServerMessage::hasResumed).isEmpty());
    federation.runFor(ofMillis(50));

    int entries =
        bob.received(ServerMessage::hasUpdate).stream()
            .mapToInt(one -> one.getUpdate().getChangesCount())
            .sum();
    stillFails(
        () ->
            assertThat(entries == 2 || !bob.received(ServerMessage::hasStatus).isEmpty()).isTrue());
  }

  @Test
  void writesThatAreHeldOneAfterTheOtherKeepTheirOrder() {
    federation.linkDown(A);
    var first = post(BOB, "1", "Firing. ".repeat(1000));
    federation.runFor(ofSeconds(5));
    var second = post(BOB, "2", "Resolved.");
    federation.runFor(ofSeconds(30));
    federation.heal(A);

    long firing = ((Outcome.Saved) await(first)).version();
    long resolved = ((Outcome.Saved) await(second)).version();

    stillFails(() -> assertThat(firing).isLessThan(resolved));
  }

  @Test
  void aRefusedInvitationIsListedForOtherDevices() {
    var invitation = new Change.Plain(List.of(new Op.SetParticipant("typo@a.test", Role.EDITOR)));
    assertThat(answer(write(BOB, "1").apply(PAD, invitation))).isEqualTo("unknown_account");

    var page = await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list());

    stillFails(() -> assertThat(page.texts()).hasSize(1));
  }

  @Test
  void titlesThatCrossAreMerged() {
    var bob = federation.user(BOB).open(PAD);
    alice.edit(edit -> edit.setAttribute("title", "Big plan"));
    bob.edit(edit -> edit.setAttribute("title", "plan B"));
    federation.await("both are saved", () -> alice.version() == 3);

    stillFails(
        () -> assertThat(alice.document().attributes().get("title")).contains("Big", "plan B"));
  }

  private void typeUnwatched(String text) {
    federation.runFor(ofSeconds(60));
    typeUpTo(2);
    federation.runFor(ofMillis(300));
    User.type(alice, text);
    federation.await("it is saved", () -> alice.version() == 3);
  }

  static void stillFails(ThrowingCallable rightValue) {
    assertThatThrownBy(rightValue).isInstanceOf(AssertionError.class);
  }
}
