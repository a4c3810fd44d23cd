package org.lattice.document;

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

  /** Takes the next items in one go if they are live, Latin-1 and without attributes. */
  boolean takePlain(byte[] target, int at, int count) {
    if (text.isEmpty() || !attributes.isEmpty()) {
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

  /** The next item, as a {@link Leaf} holds it. */
  int next() {
    remaining--;
    if (text.isEmpty()) {
      return Leaf.deletedAt(stamp.version());
    }
    int codePoint = text.codePointAt(nextChar);
    nextChar += Character.charCount(codePoint);
    return codePoint;
  }
}
