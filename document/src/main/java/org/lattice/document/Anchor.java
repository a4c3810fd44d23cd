package org.lattice.document;

import java.util.Objects;

/**
 * A cursor in a {@link LocalConversation}. It stays directly after the item on its left, even once
 * that is deleted, so text inserted at the cursor goes to its right: after typing, move it.
 */
public final class Anchor {
  private static final int RELEASED = -1;

  private final Message message;
  private final Anchors anchors;
  private int positionAtRelease;
  int slot;

  Anchor(Message message, int itemPosition) {
    this.message = message;
    anchors = message.anchors();
    slot = anchors.add(this, itemPosition);
  }

  public long message() {
    return message.id;
  }

  /** The visible position. */
  public int position() {
    return message.items.liveBefore(itemPosition());
  }

  /** The position as the writer's next delta counts it, deleted items included. */
  public int itemPosition() {
    return slot == RELEASED ? positionAtRelease : anchors.get(slot);
  }

  /** Moves to a visible position in the same message. */
  public void moveTo(int position) {
    int itemPosition = itemPositionOf(message, position);
    if (slot == RELEASED) {
      positionAtRelease = itemPosition;
    } else {
      anchors.set(slot, itemPosition);
    }
  }

  static int itemPositionOf(Message message, int position) {
    Objects.checkIndex(position, message.items.live() + 1);
    return message.items.afterLive(position);
  }

  /** Stops following edits. Until then, each insert into its message pays a little for this. */
  public void release() {
    if (slot != RELEASED) {
      positionAtRelease = anchors.get(slot);
      anchors.remove(slot);
      slot = RELEASED;
    }
  }
}
