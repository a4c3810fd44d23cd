package org.lattice.document;

import java.util.Arrays;

/**
 * The attributes of one {@link Leaf}'s items. A live item holds the number of its style in the bits
 * above its code point, so an insert moves no references, which the collector would have to follow.
 * Immutable.
 */
final class Styles {
  /** Style 0 is always no attributes. */
  static final Styles PLAIN = new Styles(new Attributes[] {Attributes.NONE});

  private static final int SHIFT = 21;
  private static final int CODE_POINT = (1 << SHIFT) - 1;

  /** Older styles are listed again, not searched, so that no writer can make a format slow. */
  private static final int SEARCHED = 4;

  /**
   * A change of one item assigns all of its leaf again, so heavier attributes are then found only
   * by their instance.
   */
  private static final int COMPARED_WEIGHT = 256;

  static final int STYLE_BYTES = 56;

  private final Attributes[] byNumber;

  private Styles(Attributes[] byNumber) {
    this.byNumber = byNumber;
  }

  /** Gives each live item its attributes, and returns just the styles that they need. */
  static Styles assign(int[] items, Attributes[] attributes) {
    Attributes[] used = new Attributes[attributes.length + 1];
    used[0] = Attributes.NONE;
    int count = 1;
    for (int i = 0; i < attributes.length; i++) {
      if (items[i] >= 0) {
        int number = find(used, count, attributes[i], attributes[i].weight() <= COMPARED_WEIGHT);
        if (number == count) {
          used[count++] = attributes[i];
        }
        items[i] = unstyled(items[i]) | number << SHIFT;
      }
    }
    return count == 1 ? PLAIN : new Styles(Arrays.copyOf(used, count));
  }

  /** Gives attributes to some live items that have none, and returns the styles afterwards. */
  Styles add(int[] items, int from, int to, Attributes attributes) {
    int number = find(byNumber, byNumber.length, attributes, true);
    if (number == byNumber.length) {
      number = Math.min(beside(items, from - 1, -1, attributes), beside(items, to, 1, attributes));
    }
    for (int i = from; i < to; i++) {
      items[i] |= number << SHIFT;
    }
    if (number < byNumber.length) {
      return this;
    }
    Attributes[] more = Arrays.copyOf(byNumber, number + 1);
    more[number] = attributes;
    return new Styles(more);
  }

  /** The style of the nearest live item on one side if it has the attributes, or else a new one. */
  private int beside(int[] items, int from, int direction, Attributes attributes) {
    for (int i = from; i >= 0 && i < items.length; i += direction) {
      if (items[i] >= 0) {
        // Room past the last item may hold what a split left there.
        int number = number(items[i]);
        return number < byNumber.length && byNumber[number].equals(attributes)
            ? number
            : byNumber.length;
      }
    }
    return byNumber.length;
  }

  /** Returns {@code count} for a new style. */
  @SuppressWarnings("ReferenceEquality")
  private static int find(Attributes[] styles, int count, Attributes attributes, boolean byValue) {
    if (attributes.isEmpty()) {
      return 0;
    }
    for (int number = count - 1; number > 0 && number >= count - SEARCHED; number--) {
      if (styles[number] == attributes || (byValue && styles[number].equals(attributes))) {
        return number;
      }
    }
    return count;
  }

  /** As if no other leaf shared them, and without their text. */
  int heapBytes() {
    return (byNumber.length - 1) * STYLE_BYTES;
  }

  boolean isPlain() {
    return byNumber.length == 1;
  }

  /** None for a deleted item. */
  Attributes of(int item) {
    int number = number(item);
    return number <= 0 ? Attributes.NONE : byNumber[number];
  }

  /** -1 for a deleted item. */
  static int number(int item) {
    return item >> SHIFT | item >> 31;
  }

  /** A live item's code point, or a deleted item as it is. */
  static int unstyled(int item) {
    return item & (CODE_POINT | item >> 31);
  }
}
