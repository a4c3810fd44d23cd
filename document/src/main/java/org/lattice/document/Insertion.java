package org.lattice.document;

import java.util.Arrays;

/** Items on their way into a tree, which takes them a leaf at a time. */
final class Insertion {
  final Attributes attributes;
  final Stamp stamp;

  /** Empty for items that are already deleted. */
  private final String text;

  private int nextChar;
  private int remaining;

  Insertion(String text, Attributes attributes, Stamp stamp) {
    this.text = text;
    this.attributes = attributes;
    this.stamp = stamp;
    this.remaining = text.codePointCount(0, text.length());
  }

  static Insertion ofDeleted(int count, Stamp stamp) {
    Insertion insertion = new Insertion("", Attributes.NONE, stamp);
    insertion.remaining = count;
    return insertion;
  }

  int remaining() {
    return remaining;
  }

  boolean isDeleted() {
    return text.isEmpty();
  }

  /** Takes the next items in one go if they are all live and Latin-1. */
  boolean takeLatin(byte[] target, int at, int count) {
    if (isDeleted()) {
      return false;
    }
    int bits = 0;
    for (int i = 0; i < count; i++) {
      char next = text.charAt(nextChar + i);
      target[at + i] = (byte) next;
      bits |= next;
    }
    if (bits >>> Byte.SIZE != 0) {
      return false;
    }
    nextChar += count;
    remaining -= count;
    return true;
  }

  /** Takes the next items, as a {@link Leaf}'s wide column holds them. */
  void take(int[] target, int at, int count) {
    remaining -= count;
    if (isDeleted()) {
      Arrays.fill(target, at, at + count, Leaf.deletedAt(stamp.version()));
      return;
    }
    for (int i = at; i < at + count; i++) {
      target[i] = text.codePointAt(nextChar);
      nextChar += Character.charCount(target[i]);
    }
  }
}
