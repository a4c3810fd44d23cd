package org.lattice.document;

import org.jspecify.annotations.Nullable;

/** A client's own formats of one item, newest first. While unsaved, they mask incoming formats. */
record FormatMark(Attributes format, int version, @Nullable FormatMark older) {
  /** Adds a format, and forgets the others if all are saved. */
  static FormatMark add(@Nullable FormatMark marks, Attributes format, Stamp stamp) {
    boolean stillNeeded = marks != null && marks.version > stamp.view().base();
    return new FormatMark(format, stamp.version(), stillNeeded ? marks : null);
  }

  /** What is left of an incoming format: the host will order the unsaved ones later. */
  static Attributes mask(@Nullable FormatMark marks, Attributes incoming, int savedVersion) {
    Attributes left = incoming;
    for (FormatMark mark = marks; mark != null && mark.version > savedVersion; mark = mark.older) {
      left = left.without(mark.format);
    }
    return left;
  }
}
