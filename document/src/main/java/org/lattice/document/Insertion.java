package org.lattice.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Items on their way into a tree, which takes them a leaf at a time. */
final class Insertion {
  private static final int BULK_CHARS = 64;

  final Attributes attributes;
  final Stamp stamp;

  /** Empty for items that are already deleted. */
  private final String text;

  /** A long text that is all Latin-1, which can then be copied in bulk. */
  private final byte @Nullable [] latin;

  private int nextChar;
  private int remaining;

  Insertion(String text, Attributes attributes, Stamp stamp) {
    this.text = text;
    this.latin = text.length() < BULK_CHARS ? null : asLatin(text);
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
    if (latin != null) {
      System.arraycopy(latin, nextChar, target, at, count);
    } else if (!copyLatin(target, at, count)) {
      return false;
    }
    nextChar += count;
    remaining -= count;
    return true;
  }

  private boolean copyLatin(byte[] target, int at, int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      char next = text.charAt(nextChar + i);
      target[at + i] = (byte) next;
      bits |= next;
    }
    return bits >>> Byte.SIZE == 0;
  }

  private static byte @Nullable [] asLatin(String text) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    return new String(bytes, ISO_8859_1).equals(text) ? bytes : null;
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
