package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.client.World.User;

/** A save takes 20 ms here. */
final class ThrottleTest {
  private final World world = new World(1);
  private final User ann = world.ann;
  private final User bob = world.bob;

  @Test
  void everyKeyLeavesAtOnceWhileSavesAreQuick() {
    for (int key = 1; key <= 50; key++) {
      assertThat(bob.append("b")).isEqualTo(key);
      world.pass(6);
    }
    world.assertEveryoneSees("b".repeat(50));
  }

  @Test
  void keysShareADeltaAcrossVersionsWhileSavesAreSlow() {
    bob.append("<>");
    world.settle();
    world.server.stalled = "bob@a.test";
    bob.insert(1, "a");
    world.pass(30);
    bob.insert(2, "b");
    world.pass(30);
    long shared = bob.insert(3, "c");
    ann.insert(0, "1");
    world.pass(30);
    assertThat(bob.insert(5, "d")).isEqualTo(shared);
    ann.insert(0, "2");
    world.pass(30);
    assertThat(bob.insert(7, "e")).isEqualTo(shared);

    world.server.healHost();
    world.pass(31);
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.SAVED);
    assertThat(world.server.history.getLast().delta().ops()).hasSize(3);
    world.assertEveryoneSees("21<abcde>");
  }

  @Test
  void aServerThatIsTooBusyToAnswerIsSentLittleMore() {
    world.server.stalled = "bob@a.test";
    world.server.answersHeld = false;
    long last = 0;
    for (int key = 0; key < 10; key++) {
      last = bob.append("b");
      world.pass(150);
    }
    assertThat(last).isLessThanOrEqualTo(3);
    world.server.healHost();
    world.assertEveryoneSees("b".repeat(10));
  }

  @Test
  void aKeyDoesNotWaitForAnAnswerThatIsOnlyALittleLate() {
    bob.append("a");
    world.settle();
    world.server.stalled = "bob@a.test";
    world.server.answersHeld = false;
    bob.append("b");
    world.pass(200);
    long second = bob.append("c");
    world.pass(1);
    assertThat(bob.append("d")).isEqualTo(second + 1);
    world.server.healHost();
    world.assertEveryoneSees("abcd");
  }

  @Test
  void theGapsDoubleWhileNoAnswerComes() {
    world.server.stalled = "bob@a.test";
    world.server.answersHeld = false;
    long last = 0;
    for (int key = 0; key < 50; key++) {
      last = bob.append("b");
      world.pass(100);
    }
    assertThat(last).isLessThanOrEqualTo(6);
    world.server.healHost();
    world.assertEveryoneSees("b".repeat(50));
  }

  @Test
  void typingIsSoonHeldThoughTheHostIsAway() {
    world.server.hostReachable = false;
    for (int key = 0; key < 100; key++) {
      bob.append("b");
      world.pass(10);
    }
    world.pass(270);
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);
    world.server.healHost();
    world.assertEveryoneSees("b".repeat(100));
    assertThat(world.server.history).hasSizeLessThan(15);
  }

  @Test
  void showingTheCursorAfterEachKeyDoesNotUndoTheGathering() {
    world.server.hostReachable = false;
    for (int key = 1; key <= 100; key++) {
      bob.append("b");
      bob.conversation.showCursor(0, 0, 0);
      world.pass(10);
    }
    world.pass(270);
    world.server.healHost();
    world.assertEveryoneSees("b".repeat(100));
    assertThat(world.server.history).hasSizeLessThan(15);
  }

  @Test
  void closingSendsWhatWasGathering() {
    world.server.hostReachable = false;
    for (int key = 0; key < 10; key++) {
      bob.append("b");
      world.pass(1);
    }
    bob.conversation.close();
    world.pass(25);
    assertThat(bob.conversation.saveState()).isEqualTo(SaveState.HELD);
  }
}
