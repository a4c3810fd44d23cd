package org.lattice.document;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whose message a copy says that it was. Only whoever made the copy has signed that. */
public record Copied(String author, long timeMillis) {
  private static final String KEY = "copied";
  private static final Pattern VALUE = Pattern.compile("(\\S+) ([0-9]{1,18})");

  public static @Nullable Copied of(Iterable<Span> spans) {
    for (Span span : spans) {
      String value = span.attributes().isEmpty() ? null : span.attributes().get(KEY);
      if (value != null) {
        Matcher parts = VALUE.matcher(value);
        return parts.matches() && Names.isAddress(parts.group(1))
            ? new Copied(parts.group(1), Long.parseLong(parts.group(2)))
            : null;
      }
    }
    return null;
  }

  /**
   * Says so on the first and the last item, since on all it would multiply a conversation's size. A
   * copy of a copy names the first author.
   *
   * @param known what the history says of it, which goes before the marks that it has now
   */
  public static List<Span> mark(List<Span> spans, MessageInfo message, @Nullable Copied known) {
    if (spans.isEmpty()) {
      return spans;
    }
    Copied from =
        requireNonNullElse(
            known == null ? of(spans) : known, new Copied(message.author(), message.timeMillis()));
    Attributes mark = Attributes.of(KEY, from.author + " " + from.timeMillis);
    List<Span> marked = new ArrayList<>(spans);
    Span first = marked.removeFirst();
    marked.addAll(0, markItem(first, 0, mark));
    Span last = marked.removeLast();
    marked.addAll(markItem(last, last.text().offsetByCodePoints(last.text().length(), -1), mark));
    return marked;
  }

  private static List<Span> markItem(Span span, int start, Attributes mark) {
    String text = span.text();
    int end = text.offsetByCodePoints(start, 1);
    return Stream.of(
            new Span(text.substring(0, start), span.attributes()),
            new Span(text.substring(start, end), span.attributes().with(mark)),
            new Span(text.substring(end), span.attributes()))
        .filter(part -> !part.text().isEmpty())
        .toList();
  }
}
