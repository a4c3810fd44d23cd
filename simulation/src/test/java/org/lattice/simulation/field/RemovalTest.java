package org.lattice.simulation.field;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** Field case 11. The checker tests that no user and no server gets a version past its removal. */
class RemovalTest extends Story {
  private final OpenConversation alice = startPad(BOB, CAROL);
  private final Told told = new Told();
  private final User user = federation.user(BOB);
  private final OpenConversation bob = user.open(PAD, told);

  enum Unsent {
    ON_THE_DEVICE,
    IN_THE_OUTBOX,
    ON_THE_WAY
  }

  @ParameterizedTest
  @EnumSource
  void theRemovedUserIsToldAndKeepsTheirText(Unsent where) {
    switch (where) {
      case ON_THE_DEVICE -> user.client().disconnect();
      case IN_THE_OUTBOX -> federation.linkDown(B);
      case ON_THE_WAY -> {}
    }
    type(bob, "my ");
    type(bob, "words");
    alice.edit(edit -> edit.removeParticipant(BOB));
    alice.endDelta();
    type(alice, "secret");
    federation.runFor(ofSeconds(5));
    federation.heal(B);
    user.client().connect();

    federation.await("bob is told", () -> bob.isClosed() && !told.refusals.isEmpty());
    converge();
    assertThat(told.closings).containsExactly(Closed.Cause.REMOVED);
    assertThat(told.refusals).containsExactly(Refusal.NOT_PARTICIPANT);
    assertThat(told.refusedText).hasToString("my words");
    assertThat(told.saved).isZero();
    assertThat(checker.history(PAD).stored(B)).isEqualTo(2);
    assertThat(federation.user(BOB).open(PAD).isClosed()).isTrue();
  }

  @Test
  void aColleagueWhoStaysDoesNotKeepTheRemovedUserIn() {
    alice.edit(edit -> edit.setParticipant("bea@b.test", Role.READER));
    awaitSaved(alice);
    OpenConversation bea = federation.user("bea@b.test").open(PAD);
    alice.edit(edit -> edit.removeParticipant(BOB));
    alice.endDelta();
    type(alice, "secret");

    awaitText(bea, ">secret");
    federation.await("bob is told", bob::isClosed);
    assertThat(text(bob)).isEqualTo(">");
  }

  @Test
  void anEditSavedBeforeTheRemovalIsStillAcknowledged() {
    type(bob, "in time");
    federation.await("the host has it", () -> alice.version() == 2);
    user.client().disconnect();
    alice.edit(edit -> edit.removeParticipant(BOB));
    converge();
    user.client().connect();

    federation.await("bob has his answer", () -> told.saved == 1);
    assertThat(told.refusals).isEmpty();
  }

  @Test
  void aUserWhoIsAddedAgainReadsEverything() {
    alice.edit(edit -> edit.removeParticipant(BOB));
    federation.await("bob is told", bob::isClosed);
    type(alice, "meanwhile");
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    awaitSaved(alice);

    OpenConversation again = user.open(PAD);
    type(again, "!");
    awaitText(alice, ">meanwhile!");
  }
}
