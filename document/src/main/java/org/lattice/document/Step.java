package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

/** Part of an edit: keeps some items, then acts. Counts include deleted items. */
public sealed interface Step {
  int keep();

  /** How many items the step inserts, deletes or formats. */
  int count();

  /** Inserts one item for each code point. */
  record Insert(int keep, String text, Attributes attributes) implements Step {
    public Insert {
      check(keep, Valid.text(text), attributes);
      checkArgument(!attributes.removesAny(), "an inserted attribute must have a value");
    }

    @Override
    public int count() {
      return text.codePointCount(0, text.length());
    }
  }

  /** Blanks items. They keep their positions. */
  record Delete(int keep, int count) implements Step {
    public Delete {
      check(keep, count, Attributes.NONE);
    }
  }

  /** Sets or removes attributes of the live items in a range. */
  record Format(int keep, int count, Attributes attributes) implements Step {
    public Format {
      check(keep, count, attributes);
      checkArgument(!attributes.isEmpty(), "a format must have an attribute");
    }
  }

  /** The same action elsewhere. An insert keeps its text whatever the count. */
  default Step moved(int keep, int count) {
    if (keep == keep() && count == count()) {
      return this;
    }
    if (this instanceof Insert insert) {
      return new Insert(keep, insert.text, insert.attributes);
    }
    return this instanceof Format format
        ? new Format(keep, count, format.attributes)
        : new Delete(keep, count);
  }

  private static void check(int keep, int size, Attributes attributes) {
    checkArgument(keep >= 0, "a step must keep 0 to 2^31 - 1 items");
    checkArgument(size > 0, "a step must act on 1 to 2^31 - 1 items");
    checkArgument(
        attributes.size() <= Limits.ATTRIBUTES,
        "a step may have at most %s attributes",
        Limits.ATTRIBUTES);
    checkArgument(!attributes.hasControls(), "only a conversation's attribute may start with !");
  }
}
