package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Visible positions and cursors. */
final class PositionsTest {
  private final Host host = Host.withText("hello world");
  private final Editor alice = host.open(ALICE);
  private final Editor bob = host.open(BOB);

  PositionsTest() throws Exception {}

  @Test
  void anInsertGoesDirectlyAfterTheVisibleItemOnItsLeft() {
    bob.erase(2, 3);
    assertThat(bob.local.insert(ROOT, 2, "y")).isEqualTo(Host.edit(Host.insert(2, "y")));
    assertThat(bob.local.insert(ROOT, 4, "!")).isEqualTo(Host.edit(Host.insert(7, "!")));
    assertThat(bob.text()).isEqualTo("hey !world");
  }

  @Test
  void aBadLocalEditChangesNothing() {
    LocalConversation local = bob.local;
    assertThatIndexOutOfBoundsException().isThrownBy(() -> local.insert(ROOT, 12, "x"));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> local.delete(ROOT, -1, 2));
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> local.delete(ROOT, 1, Integer.MAX_VALUE));
    assertThatIllegalArgumentException().isThrownBy(() -> local.insert(ROOT, 0, ""));
    assertThatIllegalArgumentException().isThrownBy(() -> local.insert(ROOT, 0, "\uD83D"));
    assertThatIllegalArgumentException().isThrownBy(() -> local.insert(2, 0, "x"));
    assertThatIllegalArgumentException().isThrownBy(() -> local.addMessage(ROOT, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> local.confirmOwn(0, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> local.edit(ROOT, List.of(VisibleEdit.delete(0, 3), VisibleEdit.insert(2, "x"))));
    assertThat(local.content()).isEqualTo(host.conversation.content());
    assertThat(local.unsavedOps()).isZero();
  }

  @Test
  void unsavedTextIsWhatWasTypedAndNotErased() throws Exception {
    bob.type(0, "saved ");
    bob.sync();
    bob.type(0, "typo");
    bob.erase(2, 2);
    bob.type(2, "ped ");
    bob.type(bob.local.length(ROOT), "😀");
    assertThat(bob.local.unsavedText()).isEqualTo("typed \n😀");
  }

  @Test
  void aCursorStaysWithTheCharacterOnItsLeft() throws Exception {
    Anchor cursor = bob.local.anchor(ROOT, 5);
    alice.type(5, " big");
    alice.type(0, "oh ");
    alice.sync();
    bob.receiveAll();
    assertThat(cursor.position()).isEqualTo(8);

    bob.erase(6, 4);
    assertThat(cursor.position()).isEqualTo(6);

    cursor.release();
    bob.type(0, "12345678");
    assertThat(cursor.itemPosition()).isEqualTo(8);
  }

  @Test
  void releasingSomeCursorsLeavesTheOthersFollowing() {
    List<Anchor> cursors =
        IntStream.rangeClosed(0, 11).mapToObj(at -> bob.local.anchor(ROOT, at)).toList();
    List.of(0, 11, 7, 7, 3).forEach(at -> cursors.get(at).release());

    bob.local.edit(ROOT, List.of(VisibleEdit.insert(2, "--"), VisibleEdit.insert(8, "+")));

    assertThat(cursors.stream().map(Anchor::itemPosition))
        .containsExactly(0, 1, 2, 3, 6, 7, 8, 7, 10, 12, 13, 11);
  }

  @Test
  void aCursorReachesAnotherClientPastEveryonesUnseenEdits() throws Exception {
    bob.erase(0, 1);
    bob.type(0, "J");
    int sent = bob.local.anchor(ROOT, 5).itemPosition();
    alice.type(2, "--");
    alice.deliver();
    bob.deliverAll();
    alice.receiveAll();
    alice.type(0, "> ");

    int atHead = host.conversation.locate(bob.writer, bob.version, ROOT, sent);

    int shown = alice.local.remoteAnchor(ROOT, atHead).position();
    assertThat(alice.text().substring(0, shown)).isEqualTo("> Je--llo");
  }

  @Test
  void aCursorThatDoesNotFitHasNoPlace() {
    Conversation conversation = host.conversation;
    assertThat(conversation.locate(bob.writer, 2, ROOT, 11)).isEqualTo(11);
    assertThat(conversation.locate(bob.writer, 2, ROOT, 12)).isEqualTo(-1);
    assertThat(conversation.locate(bob.writer, 2, ROOT, -5)).isEqualTo(-1);
    assertThat(conversation.locate(bob.writer, 1, ROOT, 1)).isEqualTo(-1);
    assertThat(conversation.locate(bob.writer, 3, ROOT, 0)).isEqualTo(-1);
    assertThat(conversation.locate(bob.writer, 2, 404, 0)).isEqualTo(-1);
  }

  @Test
  void aProgramEditsTheTextAsItWasAtAnOldVersion() throws Exception {
    alice.erase(0, 6);
    alice.type(0, "dear ");
    alice.sync();

    Op edit = host.conversation.editAt(2, ROOT, List.of(VisibleEdit.insert(11, "!")));
    host.order(host.deltaAt(2, BOB, edit));

    assertThat(host.text()).isEqualTo("dear world!");
    assertEditRefused(Refusal.DOES_NOT_FIT, 3, ROOT, VisibleEdit.insert(6, "x"));
    assertEditRefused(Refusal.BAD_BASE, 99, ROOT, VisibleEdit.insert(0, "x"));
    assertEditRefused(Refusal.NO_MESSAGE, 3, 404, VisibleEdit.insert(0, "x"));
  }

  private void assertEditRefused(String code, long version, long message, VisibleEdit edit) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.conversation.editAt(version, message, List.of(edit)))
        .returns(code, Refusal::code);
  }

  @Test
  void theServerConvertsPositionsAsAClientAtThatVersionWould() throws Exception {
    RandomEdits random = new RandomEdits(new Random(1), 100);
    for (int i = 0; i < 300; i++) {
      alice.send(random.act(alice.local));
    }
    alice.sync();
    host.restart();

    while (bob.isBehind()) {
      bob.receive();
      ByteString content = bob.local.content();
      long message = random.message(bob.local);
      List<VisibleEdit> edits = random.edits(bob.local.length(message));
      assertThat(host.conversation.editAt(bob.version, message, edits))
          .isEqualTo(LocalConversation.load(BOB, content).edit(message, edits));
    }
  }
}
