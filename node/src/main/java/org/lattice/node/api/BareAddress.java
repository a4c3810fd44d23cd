package org.lattice.node.api;

import com.google.common.base.CharMatcher;

/** Finds where an address ends that stands in a sentence, a list or JSON with no blank after it. */
final class BareAddress {
  /** At its end, these belong to the sentence. */
  static final CharMatcher PUNCTUATION = CharMatcher.anyOf(".,;:!?)]'\"\\…”’»。、，！？）");

  private static final CharMatcher OPENING = CharMatcher.anyOf("([{（");
  private static final CharMatcher CLOSING = CharMatcher.anyOf(")]}）");
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");
  private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;|");
  private static final CharMatcher BEFORE_VALUE = CharMatcher.anyOf("=:+~");

  private BareAddress() {}

  /** A closing bracket or quotation mark is part of it if its pair is. */
  static int end(String text, int start) {
    int end = start;
    int brackets = 0;
    char quote = 0;
    boolean holdsOthers = false;
    for (int i = start; i < text.length(); i++) {
      char next = text.charAt(i);
      holdsOthers |= next == '=' && startsAddress(text, i + 1);
      if (OPENING.matches(next)) {
        brackets++;
      } else if (brackets > 0) {
        if (CLOSING.matches(next)) {
          brackets--;
          end = i + 1;
        }
      } else if (quote != 0) {
        if (next == quote) {
          quote = 0;
          end = i + 1;
        }
      } else if (opensValue(text, i)) {
        quote = next;
      } else if (CLOSING.matches(next)
          || next == '"'
          || endsString(text, i)
          || (!holdsOthers && SEPARATORS.matches(next) && startsAddress(text, i + 1))) {
        break;
      }
      if (!PUNCTUATION.matches(next)) {
        end = i + 1;
      }
    }
    return end;
  }

  private static boolean opensValue(String text, int at) {
    return QUOTES.matches(text.charAt(at))
        && (BEFORE_VALUE.matches(text.charAt(at - 1)) || text.startsWith("%20", at - 3))
        && !endsString(text, at);
  }

  private static boolean endsString(String text, int at) {
    return QUOTES.matches(text.charAt(at))
        && at + 1 < text.length()
        && SEPARATORS.or(CLOSING).matches(text.charAt(at + 1));
  }

  private static boolean startsAddress(String text, int at) {
    return text.startsWith("https://", at) || text.startsWith("http://", at);
  }
}
