package org.lattice.document;

import java.util.Arrays;

/**
 * The cursors in one message. Their positions lie side by side, so that an insert moves hundreds in
 * a few vector instructions.
 */
final class Anchors {
  private int[] positions = new int[2];
  private Anchor[] anchors = new Anchor[2];
  private int size;

  /** Returns the anchor's slot. */
  int add(Anchor anchor, int position) {
    if (size == positions.length) {
      positions = Arrays.copyOf(positions, 2 * size);
      anchors = Arrays.copyOf(anchors, 2 * size);
    }
    positions[size] = position;
    anchors[size] = anchor;
    return size++;
  }

  /** The last anchor takes the slot over. */
  @SuppressWarnings("NullAway") // Slots past the size are never read.
  void remove(int slot) {
    size--;
    positions[slot] = positions[size];
    anchors[slot] = anchors[size];
    anchors[slot].slot = slot;
    anchors[size] = null;
  }

  int get(int slot) {
    return positions[slot];
  }

  void set(int slot, int position) {
    positions[slot] = position;
  }

  /** Follows an edit that counts all the message's items. */
  void follow(Op.Edit edit) {
    int at = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      at += step.keep();
      if (step instanceof Step.Insert) {
        moveThosePast(at, step.count());
      }
      at += step.count();
    }
  }

  private void moveThosePast(int at, int count) {
    for (int i = 0; i < size; i++) {
      positions[i] += ((at - positions[i]) >> 31) & count; // A branch would not be vectorised.
    }
  }
}
