package org.lattice.node.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.BulletList;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.ListBlock;
import org.commonmark.node.ListItem;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.node.Paragraph;
import org.lattice.document.Attributes;
import org.lattice.document.Span;

/**
 * Turns one message's lines into CommonMark blocks, numbered and nested as the web app shows them.
 * Every attribute's value is untrusted.
 */
final class RichText {
  private static final int MOST_INDENT = 6;

  /** A message's headings rank below the transcript's title and bylines. */
  private static final int HEADINGS_BELOW = 2;

  private final Node into;

  /** The lists that the last line was in, outermost first. */
  private final List<OpenList> lists = new ArrayList<>();

  /** By indent: the number of the last item, until another kind of line ends its list. */
  private final int[] numbers = new int[MOST_INDENT + 1];

  private record OpenList(ListBlock block, int indent) {}

  private record Line(Attributes marker, List<Span> spans) {
    String kind() {
      return requireNonNullElse(marker.get("line"), "");
    }

    int indent() {
      Integer indent = Ints.tryParse(requireNonNullElse(marker.get("indent"), ""));
      return Math.clamp(requireNonNullElse(indent, 0), 0, MOST_INDENT);
    }

    Optional<Integer> start() {
      return Optional.ofNullable(marker.get("start"))
          .filter(start -> start.matches("[0-9]{1,9}"))
          .map(Integer::valueOf);
    }

    String text() {
      return spans.stream().map(Span::text).collect(joining());
    }
  }

  private RichText(Node into) {
    this.into = into;
  }

  static void append(List<Span> spans, Node into) {
    RichText out = new RichText(into);
    List<Line> lines = lines(spans);
    for (int i = 0; i < lines.size(); ) {
      int end = i + 1;
      while (end < lines.size() && shareABlock(lines.get(i), lines.get(end))) {
        end++;
      }
      out.add(lines.subList(i, end));
      i = end;
    }
  }

  /**
   * The first line takes the attributes of a marker at the very start, or else of the leftmost one
   * with {@code first}. Such a marker starts no line, wherever it stands.
   */
  private static List<Line> lines(List<Span> spans) {
    List<Line> lines = new ArrayList<>(List.of(new Line(Attributes.NONE, new ArrayList<>())));
    boolean atStart = true;
    boolean described = false;
    for (Span span : spans) {
      boolean afterMarker = false;
      for (String piece : Splitter.on('\n').split(span.text())) {
        if (afterMarker && !atStart && !"1".equals(span.attributes().get("first"))) {
          lines.add(new Line(span.attributes(), new ArrayList<>()));
        } else if (afterMarker && !described) {
          lines.set(0, new Line(span.attributes(), lines.getFirst().spans()));
          described = true;
        }
        atStart &= !afterMarker && piece.isEmpty();
        afterMarker = true;
        lines.getLast().spans().add(new Span(InlineText.printable(piece), span.attributes()));
      }
    }
    return spans.isEmpty() ? List.of() : lines;
  }

  private static boolean shareABlock(Line first, Line next) {
    return (first.kind().equals("code") || first.kind().equals("quote"))
        && first.kind().equals(next.kind())
        && first.indent() == next.indent();
  }

  private void add(List<Line> lines) {
    Line line = lines.getFirst();
    int indent = line.indent();
    int next = numbers[indent] + 1;
    numbers[indent] = line.kind().equals("number") ? line.start().orElse(next) : 0;
    Arrays.fill(numbers, indent + 1, numbers.length, 0);
    switch (line.kind()) {
      case "h1", "h2", "h3" -> {
        Heading heading = new Heading();
        heading.setLevel(HEADINGS_BELOW + line.kind().charAt(1) - '0');
        place(InlineText.fill(heading, line.spans()), indent);
      }
      case "bullet", "number", "check" -> addItem(line, numbers[indent] == next);
      case "code" -> {
        FencedCodeBlock block = new FencedCodeBlock();
        block.setLiteral(lines.stream().map(Line::text).collect(joining("\n", "", "\n")));
        place(block, indent);
      }
      case "quote" -> {
        BlockQuote quote = new BlockQuote();
        lines.forEach(quoted -> quote.appendChild(paragraph(quoted)));
        place(quote, indent);
      }
      default -> place(paragraph(line), indent);
    }
  }

  private static Node paragraph(Line line) {
    return CharMatcher.anyOf(" \t").matchesAllOf(line.text())
        ? html("<br>")
        : InlineText.fill(new Paragraph(), line.spans());
  }

  private void addItem(Line line, boolean countsOn) {
    int indent = line.indent();
    boolean numbered = line.kind().equals("number");
    lists.removeIf(open -> open.indent() > indent);
    boolean continues =
        !lists.isEmpty()
            && lists.getLast().indent() == indent
            && (lists.getLast().block() instanceof OrderedList) == numbered
            && (countsOn || !numbered);
    if (!continues) {
      ListBlock list = numbered ? numberedFrom(numbers[indent]) : new BulletList();
      list.setTight(true);
      place(list, indent);
      lists.add(new OpenList(list, indent));
    }
    List<Span> spans = new ArrayList<>(line.spans());
    if (line.kind().equals("check")) {
      String box = "1".equals(line.marker().get("checked")) ? "☑ " : "☐ ";
      spans.addFirst(new Span(box, Attributes.NONE));
    }
    Paragraph text = InlineText.fill(new Paragraph(), spans);
    if (text.getFirstChild() == null) {
      // A bare marker would be read as part of the line above it.
      text.appendChild(InlineText.html("<span></span>"));
    }
    ListItem item = new ListItem();
    item.appendChild(text);
    lists.getLast().block().appendChild(item);
  }

  private static OrderedList numberedFrom(int number) {
    OrderedList list = new OrderedList();
    list.setMarkerStartNumber(number);
    return list;
  }

  /** Adds a block to the nearest item above it that is less indented, or else to the message. */
  private void place(Node block, int indent) {
    lists.removeIf(open -> open.indent() >= indent);
    Node parent = lists.isEmpty() ? into : lists.getLast().block().getLastChild();
    if (block instanceof ListBlock && block.getClass().isInstance(parent.getLastChild())) {
      parent.appendChild(html("<!-- -->")); // Otherwise the two would be read as one.
    }
    boolean followsText =
        parent.getFirstChild() instanceof Paragraph text
            && text.getNext() == null
            && (block instanceof BulletList
                || (block instanceof OrderedList list && list.getMarkerStartNumber() == 1));
    if (!lists.isEmpty() && !followsText) {
      lists.getLast().block().setTight(false); // Other blocks need a blank line before them.
    }
    parent.appendChild(block);
  }

  private static Node html(String tag) {
    HtmlBlock html = new HtmlBlock();
    html.setLiteral(tag);
    return html;
  }
}
