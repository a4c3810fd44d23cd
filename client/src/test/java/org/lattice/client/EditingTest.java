package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.client.World.MESSAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.World.User;
import org.lattice.document.Attributes;
import org.lattice.document.Limits;
import org.lattice.document.Role;

class EditingTest {
  private final World world = new World(1);
  private final User ann = world.ann;
  private final User bob = world.bob;

  @Test
  void sendsEachDeltaWithoutWaitingForTheLast() {
    for (String key : List.of("a", "b", "c")) {
      ann.append(key);
      world.pass(1);
    }
    world.pass(10);
    assertThat(world.server.document.text(MESSAGE)).isEqualTo("abc");
    assertThat(ann.events).isEmpty();

    world.assertEveryoneSees("abc");
    assertThat(ann.events).containsExactly("saved 2 at 2", "saved 3 at 3", "saved 4 at 4");
    assertThat(bob.events)
        .containsExactly("ann@a.test 2 at 2", "ann@a.test 3 at 3", "ann@a.test 4 at 4");
  }

  @Test
  void mergesOneTurnsEditsUnlessToldNotTo() {
    assertThat(bob.append("a")).isEqualTo(1);
    assertThat(bob.append("b")).isEqualTo(1);
    bob.conversation.endDelta();
    assertThat(bob.append("c")).isEqualTo(2);
    world.assertEveryoneSees("abc");
    assertThat(bob.events).containsExactly("saved 1 at 2", "saved 2 at 3");
  }

  @Test
  void keepsMarksWhenAnAcknowledgementOvertakesEarlierVersions() {
    ann.append("..");
    world.settle();
    bob.wire.session.pushing = false;
    ann.insert(1, "A");
    world.settle();
    bob.insert(0, "BB");
    world.settle();
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.SAVED);
    assertThat(bob.text()).isEqualTo("BB..");

    bob.wire.session.pushing = true;
    bob.wire.session.push();
    world.assertEveryoneSees("BB.A.");
  }

  @Test
  void aListenerMayEditInTheMiddleOfAnUpdate() {
    bob.wire.session.pushing = false;
    ann.append("a");
    world.settle();
    ann.append("b");
    world.settle();
    bob.onChange = () -> bob.append("!");
    bob.wire.session.pushing = true;
    bob.wire.session.push();
    world.assertEveryoneSees("ab!!");
  }

  @Test
  void sendsWhatAFailedEditHadAlreadyChanged() {
    assertThatThrownBy(
            () -> ann.conversation.edit(e -> e.insert(MESSAGE, 0, "kept").delete(MESSAGE, 9, 1)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    world.assertEveryoneSees("kept");
  }

  @Test
  void aPasteJustUnderTheLimitIsOneDelta() {
    String paste = "x".repeat(Limits.DELTA_BYTES - 1024);
    assertThat(bob.append(paste)).isEqualTo(1);
    world.assertEveryoneSees(paste);
  }

  @Test
  void splitsAPasteFarOverTheLimitBetweenCodePoints() {
    String paste = "a" + "😀".repeat(1_500_000);
    assertThat(bob.append(paste)).isGreaterThan(20);
    ann.append("<");
    world.assertEveryoneSees("<" + paste);
    assertThat(bob.dialled).hasSize(1);
  }

  @Test
  void savesOfflineEditsThatTogetherPassTheLimit() {
    bob.client.disconnect();
    for (int i = 0; i < 3000; i++) {
      bob.append("0123456789".repeat(10));
    }
    bob.client.connect();
    world.assertEveryoneSees("0123456789".repeat(30_000));
    assertThat(world.server.history.size()).isBetween(3, 30);
  }

  @Test
  void rejectsHalfASurrogatePairBeforeChangingAnything() {
    assertThatThrownBy(() -> bob.append("x".repeat(100_000) + "\ud83d"))
        .isInstanceOf(IllegalArgumentException.class);
    world.assertEveryoneSees("");
  }

  @Test
  void reopeningAtOnceMissesNothing() {
    bob.conversation.close();
    bob.client.open(FakeServer.ID, bob).close();
    world.pass(1);
    ann.append("a");
    world.pass(1);
    bob.open();
    ann.append("b");
    world.assertEveryoneSees("ab");
  }

  @Test
  void quickReopeningsAmidTypingLoadOnlyTheLastAndStayLive() {
    for (int i = 0; i < 60; i++) {
      if (i == 10 || i == 14 || i == 18) {
        bob.conversation.close();
      } else if (i == 12 || i == 16 || i == 20) {
        bob.conversation = bob.client.open(FakeServer.ID, bob);
      }
      ann.append("a");
      world.pass(2);
    }
    world.assertEveryoneSees("a".repeat(60));
  }

  @Test
  void aClosedThatWasMeantForAnEarlierOpenEndsNothing() {
    ann.conversation.edit(editor -> editor.removeParticipant("bob@a.test"));
    world.pass(2);
    ann.conversation.edit(editor -> editor.setParticipant("bob@a.test", Role.EDITOR));
    world.pass(2);
    bob.conversation.close();
    bob.open();
    ann.append("a");
    world.assertEveryoneSees("a");
  }

  @Test
  void anEditWithinAnEditKeepsItsPlace() {
    ann.append("..");
    ann.conversation.edit(
        editor -> {
          editor.insert(MESSAGE, 0, "a");
          ann.insert(2, "b");
          editor.insert(MESSAGE, 4, "c");
        });
    world.assertEveryoneSees("a.b.c");
  }

  @Test
  void anEditorThatIsKeptChangesNothing() {
    List<Editor> kept = new ArrayList<>();
    ann.conversation.edit(kept::add);
    assertThatThrownBy(() -> kept.getFirst().insert(MESSAGE, 0, "late"))
        .isInstanceOf(IllegalStateException.class);
    world.assertEveryoneSees("");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void convergesThroughCutsAndDeferrals(long seed) {
    World run = new World(seed);
    RandomGenerator random = run.loop.random();
    int typed = 0;
    for (int i = 0; i < 1500; i++) {
      User user = random.nextBoolean() ? run.ann : run.bob;
      int length = user.conversation.document().length(MESSAGE);
      int at = random.nextInt(length + 1);
      Attributes bold = Attributes.of("bold", random.nextBoolean() ? "1" : "");
      switch (random.nextInt(40)) {
        case 0 -> user.wire.cut();
        case 1 -> user.wire.deaf = true;
        case 2 -> run.server.deferring = random.nextInt(4) == 0;
        case 3, 4 -> user.conversation.edit(e -> e.format(MESSAGE, at, length - at, bold));
        default -> {
          user.insert(at, "x");
          typed++;
        }
      }
      run.pass(random.nextInt(15));
    }
    run.server.deferring = false;
    run.ann.wire.cut();
    run.bob.wire.cut();
    run.pass(10_000);
    run.assertEveryoneSees("x".repeat(typed));
  }
}
