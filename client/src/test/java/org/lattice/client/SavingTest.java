package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.client.World.MESSAGE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.World.User;
import org.lattice.document.Role;
import org.lattice.document.WriterId;

class SavingTest {
  private final World world = new World(1);
  private final User ann = world.ann;
  private final User bob = world.bob;

  @Test
  void anEditIsOnTheDeviceThenHeldThenSaved() {
    world.server.hostReachable = false;
    bob.append("a");
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.ON_DEVICE);
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);
    world.server.healHost();
    world.assertEveryoneSees("a");
    assertThat(bob.events).containsExactly("held 1", "saved 1 at 2");
  }

  @Test
  void typingAfterALostAcknowledgementIsNotMistakenForARepeat() {
    bob.wire.deaf = true;
    bob.append("abc");
    world.settle();
    bob.client.disconnect();
    bob.append("def");
    bob.client.connect();
    world.assertEveryoneSees("abcdef");
    bob.append("g");
    world.assertEveryoneSees("abcdefg");
    assertThat(bob.events).containsExactly("saved 1 at 2", "saved 2 at 3", "saved 3 at 4");
  }

  @Test
  void waitsOutADeferral() {
    world.server.deferring = true;
    bob.append("a");
    world.pass(1);
    bob.append("b");
    world.pass(100);
    world.server.deferring = false;
    long sent = bob.submittedBytes;
    bob.append("c");
    world.pass(300);
    assertThat(bob.submittedBytes).isEqualTo(sent);
    world.assertEveryoneSees("abc");
  }

  @Test
  void holdsBackALargeBacklogUntilTheWelcome() {
    bob.client.disconnect();
    String paste = "x".repeat(3_000_000);
    bob.append(paste);
    bob.client.connect();
    world.pass(25);
    assertThat(bob.submittedBytes).isBetween(1L, 512L << 10);
    world.assertEveryoneSees(paste);
  }

  @Test
  void boundsWhatIsSentButUnanswered() {
    bob.wire.deaf = true;
    String paste = "語".repeat(3_000_000);
    bob.append(paste);
    world.settle();
    assertThat(bob.submittedBytes).isBetween(4L << 20, 5L << 20);
    bob.wire.cut();
    world.assertEveryoneSees(paste);
  }

  @Test
  void keepsRefusedTextAndCarriesOnAsANewWriter() {
    WriterId first = bob.conversation.writer();
    bob.append("saved ");
    bob.conversation.endDelta();
    bob.conversation.edit(e -> e.removeParticipant("ann@a.test").insert(MESSAGE, 0, "lost"));
    world.pass(5);
    bob.append(" too");
    world.settle();
    assertThat(bob.events).containsExactly("saved 1 at 2", "refused forbidden", "loaded 2");
    assertThat(bob.refused.getFirst().text()).isEqualTo("lost too");
    assertThat(bob.conversation.writer()).isNotEqualTo(first);
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.REFUSED);

    bob.append("again");
    world.assertEveryoneSees("saved again");
  }

  @Test
  void aRemovedWriterIsToldAndKeepsTheUnsentText() {
    bob.client.disconnect();
    bob.append("my last words");
    ann.conversation.edit(e -> e.removeParticipant("bob@a.test"));
    ann.append("secret");
    world.settle();
    bob.client.connect();
    world.settle();

    assertThat(bob.events).containsExactly("closed REMOVED", "refused not_participant");
    assertThat(bob.refused.getFirst().text()).isEqualTo("my last words");
    assertThat(bob.text()).isEqualTo("my last words");
    assertThat(bob.conversation.saveState()).isNotEqualTo(SaveState.SAVED);
    assertThat(bob.client.unsaved()).isEmpty();
    assertThatThrownBy(() -> bob.append("more")).hasMessageContaining("closed");
  }

  @Test
  void aWriterRemovedWhileConnectedIsNeverShownAsSaved() {
    ann.conversation.edit(e -> e.removeParticipant("bob@a.test"));
    world.pass(1);
    bob.append("in flight");
    world.settle();
    assertThat(bob.events).containsExactly("closed REMOVED", "refused not_participant");
    assertThat(bob.conversation.saveState()).isNotEqualTo(SaveState.SAVED);

    ann.conversation.edit(e -> e.setParticipant("bob@a.test", Role.EDITOR));
    world.settle();
    bob.open().append(bob.refused.getFirst().text());
    world.assertEveryoneSees("in flight");
  }

  @Test
  void savesEditsOfAConversationThatWasClosedOffline() {
    bob.client.disconnect();
    bob.append("note");
    bob.conversation.close();
    bob.client.connect();
    world.settle();
    assertThat(bob.events).containsExactly("saved 1 at 2");
    assertThat(ann.text()).isEqualTo("note");
  }

  @Test
  void aReloadResendsUnsavedDeltasExactlyOnce() {
    bob.wire.deaf = true;
    bob.append("applied ");
    world.settle();
    bob.client.disconnect();
    bob.append("unsent");
    List<Unsaved> kept = bob.client.unsaved();

    User reloaded = world.new User("bob");
    reloaded.client.resend(kept.getFirst(), reloaded);
    reloaded.open().append("!");
    world.settle();
    assertThat(ann.text()).isEqualTo("applied unsent!");
    assertThat(reloaded.text()).isEqualTo("applied unsent!");
    assertThat(reloaded.client.unsaved()).isEmpty();
  }

  @Test
  void aConversationThatWasCreatedOfflineIsFoundAfterARestart() {
    world.server = new FakeServer();
    ann.client.disconnect();
    ann.conversation.close();
    ann.client.create(FakeServer.ID, ann, e -> e.addMessage(MESSAGE, 0).insert(MESSAGE, 0, "new"));

    User restarted = world.new User("ann");
    restarted.client.resend(ann.client.unsaved().getFirst(), restarted);
    restarted.open();
    assertThat(restarted.conversation.isEditable()).isTrue();
    assertThat(restarted.text()).isEqualTo("new");
  }

  @Test
  void editsFromBeforeAReopeningOrARestartCountAsUnsaved() {
    world.server.hostReachable = false;
    bob.append("a");
    bob.conversation.close();
    assertThat(bob.open().conversation.saveState()).isEqualTo(SaveState.HELD);

    User restarted = world.new User("bob");
    restarted.client.resend(bob.client.unsaved().getFirst(), restarted);
    assertThat(restarted.open().conversation.saveState()).isEqualTo(SaveState.HELD);
  }

  @Test
  void aChangeOfAParticipantIsHeldBehindAnEarlierWritersChangeOfThatPerson() {
    String carol = "carol@c.test";
    world.server.hostReachable = false;
    bob.conversation.edit(e -> e.setParticipant(carol, Role.EDITOR));
    bob.conversation.close();
    bob.open().conversation.edit(e -> e.setParticipant("dave@d.test", Role.READER));
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);
    bob.conversation.edit(e -> e.setParticipant(carol, Role.READER));
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);

    world.server.healHost();
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.SAVED);
    assertThat(ann.conversation.document().participants()).containsEntry(carol, Role.READER);
  }

  @Test
  void aRefusedInvitationTakesNoOtherEditWithIt() {
    world.server.hostReachable = false;
    bob.conversation.invite("carol@c.test", Role.OWNER); // An editor may not.
    bob.conversation.invite("dave@d.test", Role.READER);
    bob.append("a");
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);
    for (String address : List.of("dave@d.test", bob.client.address())) {
      assertThatThrownBy(() -> bob.conversation.edit(e -> e.removeParticipant(address)))
          .hasMessageContaining("no answer");
    }

    world.server.healHost();
    world.settle();
    assertThat(ann.text()).isEqualTo("a");
    assertThat(bob.events).containsOnlyOnce("refused forbidden");
    assertThat(bob.conversation.document().participants())
        .containsEntry("dave@d.test", Role.READER)
        .doesNotContainKey("carol@c.test");
    bob.conversation.edit(e -> e.removeParticipant("dave@d.test"));
    world.settle();
    assertThat(ann.conversation.document().participants()).doesNotContainKey("dave@d.test");
  }

  @Test
  void anInvitationWaitsForItsConversationsCreation() {
    world.server = new FakeServer();
    ann.client.disconnect();
    ann.conversation.close();
    OpenConversation made = ann.client.create(FakeServer.ID, ann, _ -> {});
    made.invite("dave@d.test", Role.READER);
    ann.client.connect();
    world.settle();
    assertThat(made.saveState()).isEqualTo(SaveState.SAVED);
    assertThat(made.document().participants()).containsEntry("dave@d.test", Role.READER);
  }

  @Test
  void anEditThatIsDeferredIsNoLongerHeld() {
    world.server.hostReachable = false;
    bob.append("a");
    world.settle();
    world.server.deferring = true;
    bob.wire.cut();
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.ON_DEVICE);
  }

  @Test
  void aConversationWhoseFirstEditThrowsCanBeOpened() {
    String id = "a.test/other";
    assertThatThrownBy(() -> ann.client.create(id, ann, e -> e.insert(MESSAGE, 0, "no message")))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(ann.client.open(id, ann).isClosed()).isFalse();
  }

  @Test
  void refusesToResendAnotherAccountsDeltas() {
    bob.append("x");
    Unsaved bobs = bob.client.unsaved().getFirst();
    assertThatThrownBy(() -> ann.client.resend(bobs, ann)).hasMessageContaining("bob@a.test");
  }
}
