package org.lattice.domain.inbox;

import com.google.common.base.CharMatcher;
import java.util.HashSet;
import java.util.Set;
import org.lattice.document.Attachment;
import org.lattice.document.Document;

/** One line of a message, for a list. */
final class Snippets {
  static final int LENGTH = 160;
  private static final int LEAD = 24;
  private static final CharMatcher BLANK = CharMatcher.whitespace();

  private Snippets() {}

  /** Part of a message as it reads: a marker that describes the first line breaks no line. */
  static String text(Document document, long message, int from, int most) {
    return read(document, message, from, most, false);
  }

  /** The same, with each file's name in the first place that has it. */
  static String withFilesNames(Document document, long message, int from, int most) {
    return read(document, message, from, most, true);
  }

  private static String read(
      Document document, long message, int from, int most, boolean namesFiles) {
    String text = document.text(message, from, most);
    if (text.indexOf('\n') < 0 && !text.contains(Attachment.ITEM)) {
      return text;
    }
    StringBuilder read = new StringBuilder(text.length());
    int position = from;
    Set<String> named = new HashSet<>();
    for (int i = 0; i < text.length(); position++) {
      int item = text.codePointAt(i);
      i += Character.charCount(item);
      if (namesFiles && item == Attachment.ITEM.charAt(0)) {
        // One short delta can repeat a file thousands of times.
        Attachment file = Attachment.of(document.attributesAt(message, position));
        read.append(
            file != null && named.add(file.name()) ? " " + file.name() + " " : Attachment.ITEM);
      } else if (item != '\n'
          || !"1".equals(document.attributesAt(message, position).get("first"))) {
        read.appendCodePoint(item);
      }
    }
    return read.toString();
  }

  /** A message's first words, or else the name of its first file. */
  static String start(Document document, long message) {
    String words = at(text(document, message, 0, 2 * LENGTH), 0);
    for (int i = 0; words.isEmpty() && i < Math.min(LEAD, document.length(message)); i++) {
      Attachment file = Attachment.of(document.attributesAt(message, i));
      words = file == null ? "" : at(file.name(), 0);
    }
    return words;
  }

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
