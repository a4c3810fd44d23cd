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
import java.util.function.Consumer;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.BulletList;
import org.commonmark.node.Document;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.ListBlock;
import org.commonmark.node.ListItem;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.node.Paragraph;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Span;

/**
 * Turns one message's lines into CommonMark blocks, numbered and nested as the web app shows them.
 * Every attribute's value is untrusted.
 */
final class RichText {
  static final int MOST_INDENT = 6;

  /** A message's headings rank below the transcript's title and bylines. */
  private static final int HEADINGS_BELOW = 2;

  /** About the memory for a line, for a span, and for each character of a span's link. */
  private static final int PLAIN_BYTES = 160;

  private static final int FORMATTED_BYTES = 640;
  private static final int LINK_BYTES = 14;

  /** An outermost block is written only once it is whole. */
  private static final int MOST_BLOCK_BYTES = 64 << 20;

  private final Consumer<Node> out;

  /** Holds the outermost block that is being made. */
  private final Node into = new Document();

  private long blockBytes;
  private @Nullable Line previous;
  private Node quote = new BlockQuote();
  private @Nullable FencedCodeBlock code;
  private final StringBuilder codeText = new StringBuilder();

  /** Code cannot hold links, so those to its files follow it. */
  private Line codeFiles = new Line(Attributes.NONE);

  /** The lists that the last line was in, outermost first. */
  private final List<OpenList> lists = new ArrayList<>();

  /** By indent: the number of the last item, until another kind of line ends its list. */
  private final int[] numbers = new int[MOST_INDENT + 1];

  private record OpenList(ListBlock block, int indent) {}

  private static final class Line {
    final Attributes marker;
    final List<Span> spans = new ArrayList<>();
    long bytes = PLAIN_BYTES;

    Line(Attributes marker) {
      this.marker = marker;
    }

    void add(String text, Attributes attributes) {
      if (!text.isEmpty()) {
        int own = attributes.isEmpty() ? PLAIN_BYTES : FORMATTED_BYTES;
        bytes = checked(bytes + own + (long) LINK_BYTES * InlineText.link(attributes).length());
        Span span = new Span(text, attributes);
        if (!spans.isEmpty() && isFile(span) && isFile(spans.getLast())) {
          spans.add(new Span(" ", Attributes.NONE));
        }
        spans.add(span);
      }
    }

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

  private RichText(Consumer<Node> out) {
    this.out = out;
  }

  /** A marker with {@code first}, or at the very start, starts no line. */
  static void write(Iterable<Span> spans, Consumer<Node> out) {
    RichText text = new RichText(out);
    Line line = null;
    for (Span span : spans) {
      boolean startsLines = !isFirst(span);
      String rest = span.text();
      if (line == null) {
        line = new Line(firstMarker(spans));
        rest = rest.startsWith("\n") ? rest.substring(1) : rest;
      }
      boolean afterMarker = false;
      for (String piece : Splitter.on('\n').split(rest)) {
        if (afterMarker && startsLines) {
          text.add(line);
          line = new Line(span.attributes());
        }
        afterMarker = true;
        line.add(InlineText.printable(piece), span.attributes());
      }
    }
    if (line != null) {
      text.add(line);
      text.endCode();
      text.flush();
    }
  }

  /**
   * That of the first line: a marker at the very start, or else the leftmost with {@code first}.
   */
  private static Attributes firstMarker(Iterable<Span> spans) {
    boolean atStart = true;
    for (Span span : spans) {
      if ((atStart && span.text().startsWith("\n"))
          || (span.text().contains("\n") && isFirst(span))) {
        return span.attributes();
      }
      atStart = false;
    }
    return Attributes.NONE;
  }

  static boolean isFirst(Span span) {
    return "1".equals(span.attributes().get("first"));
  }

  private static boolean isFile(Span span) {
    return Attachment.of(span.attributes()) != null;
  }

  private static long checked(long bytes) {
    if (bytes > MOST_BLOCK_BYTES) {
      throw Rendering.tooLarge("one list, quotation or line has too many lines, formats or links");
    }
    return bytes;
  }

  private static boolean shareABlock(Line first, Line next) {
    return (first.kind().equals("code") || first.kind().equals("quote"))
        && first.kind().equals(next.kind())
        && first.indent() == next.indent();
  }

  private void add(Line line) {
    if (previous == null || !shareABlock(previous, line)) {
      endCode();
      begin(line);
    }
    previous = line;
    if (code != null) {
      codeText.append(line.text()).append('\n');
      line.spans.stream()
          .filter(RichText::isFile)
          .forEach(file -> codeFiles.add(file.text(), file.attributes()));
      return;
    }
    blockBytes = checked(blockBytes + line.bytes);
    if (line.kind().equals("quote")) {
      quote.appendChild(paragraph(line));
    }
  }

  private void endCode() {
    if (code != null) {
      code.setLiteral(codeText.toString());
      code = null;
      codeText.setLength(0);
    }
    if (previous != null && !codeFiles.spans.isEmpty()) {
      place(paragraph(codeFiles), previous.indent());
      blockBytes = checked(blockBytes + codeFiles.bytes);
      codeFiles = new Line(Attributes.NONE);
    }
  }

  private void begin(Line line) {
    int indent = line.indent();
    int next = numbers[indent] + 1;
    numbers[indent] = line.kind().equals("number") ? line.start().orElse(next) : 0;
    Arrays.fill(numbers, indent + 1, numbers.length, 0);
    switch (line.kind()) {
      case "h1", "h2", "h3" -> {
        Heading heading = new Heading();
        heading.setLevel(HEADINGS_BELOW + line.kind().charAt(1) - '0');
        place(InlineText.fill(heading, line.spans), indent);
      }
      case "bullet", "number", "check" -> addItem(line, numbers[indent] == next);
      case "code" -> {
        code = new FencedCodeBlock();
        place(code, indent);
        blockBytes = checked(blockBytes + FORMATTED_BYTES);
      }
      case "quote" -> {
        quote = new BlockQuote();
        place(quote, indent);
      }
      default -> place(paragraph(line), indent);
    }
  }

  private static Node paragraph(Line line) {
    return CharMatcher.anyOf(" \t").matchesAllOf(line.text())
        ? html("<br>")
        : InlineText.fill(new Paragraph(), line.spans);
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
    List<Span> spans = new ArrayList<>(line.spans);
    if (line.kind().equals("check")) {
      String box = "1".equals(line.marker.get("checked")) ? "☑ " : "☐ ";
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
    if (lists.isEmpty()) {
      flush();
    }
    parent.appendChild(block);
  }

  private void flush() {
    for (Node block = into.getFirstChild(); block != null; block = into.getFirstChild()) {
      out.accept(block);
      block.unlink();
    }
    blockBytes = 0;
  }

  private static Node html(String tag) {
    HtmlBlock html = new HtmlBlock();
    html.setLiteral(tag);
    return html;
  }
}
