package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.client.World.MESSAGE;

import org.junit.jupiter.api.Test;
import org.lattice.client.World.User;

class PresenceTest {
  private final World world = new World(1);
  private final User ann = world.ann;
  private final User bob = world.bob;

  @Test
  void aSelectionInUnsavedTextArrivesAndFollowsEdits() {
    ann.append("hello");
    ann.conversation.showCursor(MESSAGE, 1, 4);
    world.settle();
    bob.insert(0, ">>");
    RemoteCursor moved = new RemoteCursor(ann.conversation.writer(), MESSAGE, 3, 6);
    assertThat(bob.conversation.cursors()).containsExactly(moved);
    assertThat(ann.conversation.cursors()).isEmpty();
    world.pass(30_000);
    assertThat(bob.conversation.cursors()).containsExactly(moved);
  }

  @Test
  void aCursorGoesWhenItsWriterCloses() {
    ann.conversation.showCursor(0, 0, 0);
    world.settle();
    assertThat(bob.conversation.cursors()).hasSize(1);
    ann.conversation.close();
    world.settle();
    assertThat(bob.conversation.cursors()).isEmpty();
  }

  @Test
  void aCursorExpiresWhenItsWriterVanishes() {
    ann.conversation.showCursor(MESSAGE, 0, 0);
    world.settle();
    ann.client.disconnect();
    world.pass(11_000);
    assertThat(bob.conversation.cursors()).hasSize(1);
    world.pass(1000);
    assertThat(bob.conversation.cursors()).isEmpty();
  }
}
