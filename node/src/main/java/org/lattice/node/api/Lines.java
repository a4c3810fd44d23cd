package org.lattice.node.api;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lattice.document.Attributes;
import org.lattice.document.Limits;
import org.lattice.document.Span;
import org.lattice.node.http.HttpException;

/** Rich text that is being put together from another format, a line at a time. */
sealed class Lines permits EarlierLines {
  private final List<Span> spans = new ArrayList<>();
  private final StringBuilder text = new StringBuilder();
  private Map<String, String> attributes = Map.of();
  private boolean begun;
  private boolean blank = true;

  /** At each depth, the number from which a reader's next item would count on. */
  private final long[] numbers = new long[RichText.MOST_INDENT + 1];

  /** No more than the delta will take. A short source can repeat a long link many times. */
  private long size;

  /** The size at which {@link #inThisLine} began, while it runs. */
  private long joinedFrom = -1;

  static Map<String, String> with(Map<String, String> attributes, String key, String value) {
    Map<String, String> more = new TreeMap<>(attributes);
    more.put(key, value);
    return more;
  }

  /** That of a line. A paragraph's kind is empty. */
  static Map<String, String> marker(String kind, int indent) {
    Map<String, String> marker = kind.isEmpty() ? Map.of() : Map.of("line", kind);
    return indent == 0 ? marker : with(marker, "indent", Integer.toString(indent));
  }

  /** The style of a link's text. An attribute cannot hold every address: see {@link #endLink}. */
  static Map<String, String> linked(Map<String, String> style, String url) {
    return url.isEmpty() || isTooLong(url) ? style : with(style, "link", url);
  }

  static boolean isTooLong(String url) {
    return url.length() > Limits.ATTRIBUTE_VALUE_BYTES
        || Utf8.encodedLength(url) > Limits.ATTRIBUTE_VALUE_BYTES;
  }

  static void checkSize(long size) {
    if (size > Limits.DELTA_BYTES) {
      throw HttpException.badRequest("A write has at most 256 KiB.");
    }
  }

  /** Starts a line, which its marker describes. A plain first line needs none. */
  void start(Map<String, String> marker) {
    if (joinedFrom >= 0) {
      add(size > joinedFrom ? " " : "", Map.of());
      return;
    }
    if (begun) {
      add("\n", marker);
    } else if (!marker.isEmpty()) {
      add("\n", with(marker, "first", "1"));
    }
    begun = true;
    int indent = Integer.parseInt(marker.getOrDefault("indent", "0"));
    Arrays.fill(numbers, Math.min(indent, RichText.MOST_INDENT), numbers.length, 0);
  }

  /** Starts an item that shows this number, whatever came before it. */
  void startNumbered(int indent, long number) {
    int depth = Math.min(indent, RichText.MOST_INDENT);
    Map<String, String> marker = marker("number", indent);
    start(number == numbers[depth] + 1 ? marker : with(marker, "start", Long.toString(number)));
    if (joinedFrom >= 0) {
      add(number + ". ", Map.of());
    } else {
      numbers[depth] = number;
    }
  }

  /** The lines that it adds go on the present one, with a blank between them. */
  void inThisLine(Runnable adding) {
    long outer = joinedFrom;
    joinedFrom = size;
    adding.run();
    joinedFrom = outer;
  }

  /** Text without a line break, unless that is a marker. */
  void add(String more, Map<String, String> its) {
    if (more.isEmpty()) {
      return;
    }
    if (!its.equals(attributes)) {
      endSpan();
      attributes = its;
      its.forEach((key, value) -> size += key.length() + value.length());
    }
    size += more.length();
    checkSize(size);
    blank &= more.isBlank();
    text.append(more);
  }

  /** Each line break in it starts a line with that marker. */
  void add(String more, Map<String, String> its, Map<String, String> afterBreak) {
    boolean first = true;
    for (String piece : Splitter.on('\n').split(more.replace("\r\n", "\n"))) {
      if (!first) {
        start(afterBreak);
      }
      first = false;
      add(piece, its);
    }
  }

  /** Without a label it shows its address. Without an address it is only text. */
  void addLink(String label, String url, Map<String, String> style) {
    addLink(label, url, style, Map.of());
  }

  void addLink(
      String label, String url, Map<String, String> style, Map<String, String> afterBreak) {
    boolean labelled = url.isEmpty() || !label.isBlank();
    add(labelled ? label : url, linked(style, url), afterBreak);
    if (labelled) {
      endLink(url);
    }
  }

  /**
   * An address that is too long for a link, or of a kind that no reader is shown, follows its text.
   */
  void endLink(String url) {
    if (isTooLong(url)) {
      add(" " + url, Map.of(), Map.of());
    } else if (!url.isEmpty()
        && !InlineText.SAFE_LINK.matcher(url).matches()
        && !url.contentEquals(text)) {
      add(" (" + url + ")", Map.of(), Map.of());
    }
  }

  /** Each line of the text, as it is. */
  void addLines(String lines, Map<String, String> marker) {
    lines
        .lines()
        .forEach(
            line -> {
              start(marker);
              add(line, Map.of());
            });
  }

  boolean isEmpty() {
    return size == 0;
  }

  boolean isBlank() {
    return blank;
  }

  List<Span> finish() {
    endSpan();
    return spans;
  }

  private void endSpan() {
    if (!text.isEmpty()) {
      spans.add(new Span(text.toString(), Attributes.of(attributes)));
      text.setLength(0);
    }
  }
}
