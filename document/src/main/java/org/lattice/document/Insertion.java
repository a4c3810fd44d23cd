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
