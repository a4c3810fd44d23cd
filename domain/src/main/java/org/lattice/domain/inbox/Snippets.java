package org.lattice.domain.inbox;

import com.google.common.base.CharMatcher;

/** One line of a message, for a list. */
final class Snippets {
  static final int LENGTH = 160;
  private static final int LEAD = 24;
  private static final CharMatcher BLANK = CharMatcher.whitespace();

  private Snippets() {}

  /** The text from just before an index. */
  static String at(String text, int index) {
    int start = Math.max(0, index - LEAD);
    while (start > 0 && start < index && !BLANK.matches(text.charAt(start - 1))) {
      start++;
    }
    int end = Math.min(text.length(), start + LENGTH);
    if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
      end--;
    }
    return (start > 0 ? "…" : "")
        + BLANK.trimAndCollapseFrom(text.substring(start, end).replace("\uFFFC", ""), ' ')
        + (end < text.length() ? "…" : "");
  }
}
