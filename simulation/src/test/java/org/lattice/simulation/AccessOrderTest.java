package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Change;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Prerequisite;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * A change of access follows all that its author sent before, and precedes all that comes after.
 */
class AccessOrderTest extends CallStory {
  private static final String CAT = "cat@a.test";
  private static final Op INVITATION = new Op.SetParticipant(CAT, Role.READER);
  private static final Op REMOVAL = new Op.RemoveParticipant(ANN);

  /** Each later version's operations. */
  private final List<List<Op>> saved = new ArrayList<>();

  private final List<String> refusals = new ArrayList<>();
  private final ByteString firstHash = alice.hash();
  private long messages = 100;

  AccessOrderTest() {
    federation.enrol(CAT);
    federation
        .user(ALICE)
        .open(
            PAD,
            new ConversationListener() {
              @Override
              public void changed(long version, Change change) {
                saved.add(change.ops());
              }
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void anInvitationKeepsItsPlaceInWhatWasTypedOffline(String author) {
    User user = federation.user(author);
    OpenConversation open = open(user);
    user.client().disconnect();
    for (int n = 0; n < 40; n++) {
      User.type(open, "k");
    }
    open.edit(edit -> edit.delete(FIRST_MESSAGE, 0, 1));
    open.invite(CAT, Role.READER);
    User.type(open, "Welcome");
    user.client().connect();

    federation.await("all is saved", () -> saved.size() == 43);
    assertThat(placeOf(INVITATION)).isEqualTo(41);
  }

  @Test
  void typingBehindAnInvitationIsHeldWhileTheHostIsAway() {
    OpenConversation bob = open(federation.user(BOB));
    federation.linkDown(A);
    bob.edit(edit -> edit.delete(FIRST_MESSAGE, 0, 1));
    bob.invite(CAT, Role.READER);
    User.type(bob, "Welcome");

    federation.await("all is held", () -> bob.saveState() == SaveState.HELD);
    federation.heal(A);
    federation.await("all is saved", () -> saved.size() == 3);
    assertThat(placeOf(INVITATION)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aRefusedDeletionStopsTheInvitationBehindIt(String author) {
    User user = federation.user(author);
    OpenConversation open = open(user);
    user.transport().setDelayNanos(ofMillis(300).toNanos());
    deleteWhatIsNotThere(user, open);
    open.invite(CAT, Role.READER);
    User.type(open, "k");

    assertOnlyTypingIsSaved();
    open.invite(CAT, Role.READER);
    federation.await("it can be made again", () -> placeOf(INVITATION) == 1);
  }

  @Test
  void alsoIfBothWereHeldByAnEarlierLeader() {
    User user = federation.user(BOB);
    OpenConversation open = open(user);
    federation.linkDown(A);
    deleteWhatIsNotThere(user, open);
    open.invite(CAT, Role.READER);
    User.type(open, "k");
    federation.await("all is held", () -> open.saveState() == SaveState.HELD);
    federation.domain(B).leader().kill();
    federation.heal(A);

    assertOnlyTypingIsSaved();
  }

  @Test
  void noLaterEditSharesARemovalsDelta() {
    alice.edit(edit -> edit.removeParticipant(ANN));
    User.type(alice, "secret");

    federation.await("it is saved", () -> alice.saveState() == SaveState.SAVED);
    federation.runFor(ofSeconds(1));
    assertThat(saved.getFirst()).containsExactly(REMOVAL);
  }

  @Test
  void aKeyBehindAnInvitationDoesNotTakeItPastHeldTyping() {
    RawClient laptop = open(BOB, pad());
    RawClient phone = open(BOB, pad());
    Typist paster = new Typist(laptop, BOB, 1);
    Typist inviter = new Typist(phone, BOB, 2);
    setRelay(100, 1);
    for (int n = 0; n < 20; n++) {
      paster.submit(say(++messages, "k".repeat(20_000)));
    }
    federation.runFor(ofMillis(100));
    inviter.submit(List.of(INVITATION));
    inviter.post();

    federation.await("all is saved", () -> saved.size() == 24);
    assertThat(placeOf(INVITATION)).isEqualTo(22);
  }

  /** The first edit is a key that is held, or a paste that shares the removal's log entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalThatIsStillBeingHeldKeepsItsPlaceBetweenTwoEdits(boolean pastes) {
    save(new Op.SetParticipant(BOB, Role.OWNER));
    setRelay(100, 100);
    RawClient client = open(BOB, pad());
    Typist typist = new Typist(client, BOB, 1);
    Typist manager = new Typist(client, BOB, 2);
    if (pastes) {
      typist.submit(say(++messages, "k".repeat(5000)));
    } else {
      int held = client.received(ServerMessage::hasHeld).size();
      typist.post();
      federation.await("it is held", () -> client.received(ServerMessage::hasHeld).size() > held);
    }
    manager.submit(List.of(REMOVAL));
    typist.post();

    federation.await("all is saved", () -> saved.size() == 6);
    assertThat(placeOf(REMOVAL)).isEqualTo(4);
  }

  @Test
  void theHostKeepsTheOrderForItsOwnUsersClientThatDoesNotWait() {
    RawClient client = open(ALICE, pad());
    Typist typist = new Typist(client, ALICE, 1);
    Typist manager = new Typist(client, ALICE, 2);
    Typist other = new Typist(client, ALICE, 3);
    for (int n = 0; n < 100; n++) {
      typist.post();
    }
    manager.submit(List.of(REMOVAL));
    other.post();

    federation.await("all is saved", () -> saved.size() == 105);
    assertThat(placeOf(REMOVAL)).isEqualTo(103);
  }

  private OpenConversation open(User user) {
    return user.open(
        PAD,
        new ConversationListener() {
          @Override
          public void refused(Unsaved lost, String code, String reason) {
            refusals.add(code);
          }
        });
  }

  private static void deleteWhatIsNotThere(User user, OpenConversation open) {
    var writer = new WriterId(user.address(), 7);
    List<Op> ops = List.of(new Op.DeleteMessage(99));
    Delta delta = Delta.of(writer, 1, open.version(), open.hash(), ByteString.EMPTY, ops);
    user.client().resend(new Unsaved(PAD, List.of(delta)), new ConversationListener() {});
  }

  private void assertOnlyTypingIsSaved() {
    federation.await("the typing is saved", () -> User.text(alice).equals(">k"));
    federation.runFor(ofSeconds(15));
    assertThat(placeOf(INVITATION)).isEqualTo(-1);
    assertThat(refusals).containsExactly(Prerequisite.REFUSED);
  }

  private int placeOf(Op op) {
    return saved.stream().map(ops -> ops.contains(op)).toList().indexOf(true);
  }

  /** A writer that waits for no answers, once its first delta is saved. */
  private final class Typist {
    private final RawClient client;
    private final WriterId id;
    private @Nullable Delta last;

    Typist(RawClient client, String author, long id) {
      this.client = client;
      this.id = new WriterId(author, id);
      federation.await("it opens", () -> !client.received(ServerMessage::hasSnapshot).isEmpty());
      post();
      federation.runFor(ofSeconds(3));
    }

    void post() {
      submit(say(++messages, "k"));
    }

    void submit(List<Op> ops) {
      long number = last == null ? 1 : last.number() + 1;
      ByteString previous = last == null ? ByteString.EMPTY : last.link();
      last = Delta.of(id, number, 1, firstHash, previous, ops);
      client.submit(PAD, last);
    }
  }
}
