package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Anchor;
import org.lattice.document.Attributes;
import org.lattice.document.Change;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A client that comes back after many versions. */
final class LeapTest extends Story {
  private static final int MISSED = 600;

  private static final class Returning implements ConversationListener {
    private final boolean takesLeaps;
    int leaps;
    int changes;
    boolean removed;

    Returning(boolean takesLeaps) {
      this.takesLeaps = takesLeaps;
    }

    @Override
    public boolean takesLeaps() {
      return takesLeaps;
    }

    @Override
    public void leapt(OpenConversation conversation) {
      leaps++;
    }

    @Override
    public void changed(long version, Change change) {
      changes++;
    }

    @Override
    public void closed(Closed.Cause cause) {
      removed = cause == Closed.Cause.REMOVED;
    }
  }

  private User watched(String address) {
    return federation.user(address, 0, checker.client(address));
  }

  private void typeALot(OpenConversation writer) {
    for (int i = 0; i < MISSED; i++) {
      type(writer, "x");
    }
    awaitSaved(writer);
    converge();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void heEndsWithTheSameDocumentAndCursorWhetherOrNotHeLeaps(boolean takesLeaps) {
    OpenConversation alice = startPad(BOB);
    User bob = watched(BOB);
    Returning told = new Returning(takesLeaps);
    OpenConversation away = bob.open(PAD, told);
    type(away, "sent");
    federation.await("it is on its way", () -> away.saveState() == SaveState.HELD);
    bob.client().disconnect();
    type(away, ", offline");
    away.edit(edit -> edit.addMessage(2, FIRST_MESSAGE).insert(2, 0, "reply"));
    Anchor cursor = away.document().anchor(FIRST_MESSAGE, ">sent,".length());
    awaitText(alice, ">sent");
    alice.edit(
        edit ->
            edit.format(FIRST_MESSAGE, 1, 4, Attributes.of("bold", "1"))
                .delete(FIRST_MESSAGE, 0, 1)
                .addMessage(3, 0)
                .setAttribute("title", "Plan"));
    typeALot(alice);

    bob.client().connect();
    awaitSaved(away);
    awaitText(alice, "sent, offline" + "x".repeat(MISSED));

    assertThat(away.document().content()).isEqualTo(alice.document().content());
    assertThat(cursor.position()).isEqualTo("sent,".length());
    assertThat(told.leaps).isEqualTo(takesLeaps ? 1 : 0);
    assertThat(told.changes).isEqualTo(takesLeaps ? 0 : MISSED);
  }

  @Test
  void changesAreSentWhileTheyAreSmallerThanTheDocument() {
    OpenConversation alice =
        federation.user(ALICE).create("pad", ">".repeat(100_000), List.of(BOB));
    User bob = watched(BOB);
    Returning told = new Returning(true);
    OpenConversation away = bob.open(PAD, told);
    bob.client().disconnect();
    typeALot(alice);

    bob.client().connect();
    awaitText(away, text(alice));

    assertThat(List.of(told.leaps, told.changes)).containsExactly(0, MISSED);
  }

  @Test
  void noneComesLongAfterResumed() {
    OpenConversation alice = startPad(BOB);
    federation.enrol(BOB);
    converge();
    var open = Open.newBuilder().setConversation(PAD).setWriter(7);
    open.setVersion(alice.version()).setHash(alice.hash());
    RawClient bob = new RawClient(federation, BOB);
    bob.request(ClientMessage.newBuilder().setOpen(open));
    federation.await("he resumes", () -> !bob.received(ServerMessage::hasResumed).isEmpty());
    federation.linkDown(B);
    for (int i = 0; i < MISSED; i++) {
      type(alice, "x");
    }
    awaitSaved(alice);
    federation.runFor(ofSeconds(30));

    federation.heal(B);
    converge();

    assertThat(bob.received(ServerMessage::hasLeap)).isEmpty();
    assertThat(bob.received(ServerMessage::hasUpdate).getLast().getUpdate().getVersion())
        .isEqualTo(alice.version());
  }

  @Test
  void whatManyRoundsAddedComesInOneUpdateThatEndsAtARemoval() {
    OpenConversation alice = startPad(BOB, "eve@b.test");
    federation.enrol(BOB);
    converge();
    long left = alice.version();
    var open = Open.newBuilder().setConversation(PAD).setVersion(left).setHash(alice.hash());
    for (int i = 1; i <= 20; i++) {
      if (i == 12) {
        alice.edit(edit -> edit.removeParticipant("eve@b.test"));
      } else {
        type(alice, "x");
      }
      awaitSaved(alice);
    }
    converge();

    RawClient bob = new RawClient(federation, BOB);
    bob.request(ClientMessage.newBuilder().setOpen(open));
    converge();

    assertThat(bob.received(ServerMessage::hasUpdate))
        .extracting(message -> message.getUpdate().getVersion() - left)
        .containsExactly(12L, 20L);
    assertThat(bob.received(ServerMessage::hasUpdate).getLast().getUpdate().getHash())
        .isEqualTo(alice.hash());
  }

  @Test
  void someoneRemovedMeanwhileIsShownNothing() {
    OpenConversation alice = startPad(BOB, "eve@b.test");
    User bob = watched(BOB);
    Returning told = new Returning(true);
    OpenConversation away = bob.open(PAD, told);
    bob.client().disconnect();
    alice.edit(edit -> edit.removeParticipant(BOB));
    typeALot(alice);

    bob.client().connect();
    federation.await("he is told", () -> told.removed);

    assertThat(text(away)).isEqualTo(">");
  }
}
