package org.lattice.document;

import org.jspecify.annotations.Nullable;

/** One format passing over items. Items that were alike share one result. */
final class Formatting {
  private final Attributes format;
  private final Stamp stamp;

  private @Nullable Attributes attributesBefore;
  private @Nullable FormatMark marksBefore;
  private Attributes attributes = Attributes.NONE;
  private @Nullable FormatMark marks;
  private long heaviest;

  Formatting(Attributes format, Stamp stamp) {
    this.format = format;
    this.stamp = stamp;
  }

  boolean leavesMarks() {
    return stamp.isUnsaved();
  }

  /** Works out the {@link #attributes} and {@link #marks} that an item has afterwards. */
  @SuppressWarnings("ReferenceEquality") // Comparing marks by value would walk their chains.
  void visit(Attributes itemAttributes, @Nullable FormatMark itemMarks) {
    if (itemAttributes.equals(attributesBefore) && itemMarks == marksBefore) {
      return;
    }
    attributesBefore = itemAttributes;
    marksBefore = itemMarks;
    if (leavesMarks()) {
      attributes = itemAttributes.with(format);
      marks = FormatMark.add(itemMarks, format, stamp);
    } else {
      attributes = itemAttributes.with(FormatMark.mask(itemMarks, format, stamp.view().base()));
      marks = itemMarks;
    }
    heaviest = Math.max(heaviest, attributes.weight());
  }

  /** Of the attributes that it has given to any item. */
  long heaviest() {
    return heaviest;
  }

  Attributes attributes() {
    return attributes;
  }

  @Nullable FormatMark marks() {
    return marks;
  }
}
