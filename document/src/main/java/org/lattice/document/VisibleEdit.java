package org.lattice.document;

/**
 * A change by visible position, in code points. In a list, all positions refer to the text before
 * any of the changes, and the changes ascend without overlapping.
 */
public sealed interface VisibleEdit {
  int position();

  /** How many visible items the change deletes or formats. */
  int count();

  /** Replaces {@code count} items with {@code text}. Either may be empty. */
  record Splice(int position, int count, String text, Attributes attributes)
      implements VisibleEdit {}

  /** Sets attributes; an empty value removes its key. */
  record Format(int position, int count, Attributes attributes) implements VisibleEdit {}

  static VisibleEdit insert(int position, String text) {
    return new Splice(position, 0, text, Attributes.NONE);
  }

  static VisibleEdit delete(int position, int count) {
    return new Splice(position, count, "", Attributes.NONE);
  }
}
