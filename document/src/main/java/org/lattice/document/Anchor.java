package org.lattice.document;

import java.util.List;
import java.util.Objects;

/**
 * A cursor in a {@link LocalConversation}. It stays directly after the item on its left, even once
 * that is deleted, so text inserted at the cursor goes to its right: after typing, move it.
 */
public final class Anchor {
  private final Message message;
  private final List<Anchor> registry;
  private int itemPosition;

  Anchor(Message message, int itemPosition, List<Anchor> registry) {
    this.message = message;
    this.itemPosition = itemPosition;
    this.registry = registry;
  }

  public long message() {
    return message.info.id();
  }

  /** The visible position. */
  public int position() {
    return message.items.liveBefore(itemPosition);
  }

  /** The position as the writer's next delta counts it, deleted items included. */
  public int itemPosition() {
    return itemPosition;
  }

  /** Moves to a visible position in the same message. */
  public void moveTo(int position) {
    Objects.checkIndex(position, message.items.live() + 1);
    itemPosition = message.items.afterLive(position);
  }

  /** Stops following edits. Until then, each edit of the conversation pays a little for this. */
  public void release() {
    registry.remove(this);
  }

  /** Follows an edit that counts all the items of {@code edited}. */
  void follow(Message edited, Op.Edit edit) {
    if (!edited.equals(message)) {
      return;
    }
    int at = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      at += step.keep();
      if (at >= itemPosition) {
        return;
      }
      if (step instanceof Step.Insert) {
        itemPosition += step.count();
      }
      at += step.count();
    }
  }
}
