package org.lattice.node.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.strikethrough.Strikethrough;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.BulletList;
import org.commonmark.node.Code;
import org.commonmark.node.Emphasis;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Link;
import org.commonmark.node.ListBlock;
import org.commonmark.node.ListItem;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.node.Paragraph;
import org.commonmark.node.StrongEmphasis;
import org.commonmark.node.Text;
import org.lattice.document.Attributes;
import org.lattice.document.Span;

/** Turns one message into CommonMark blocks. Every attribute's value is untrusted. */
final class RichText {
  private static final int MOST_INDENT = 6;

  /** A message's headings rank below the transcript's title and bylines. */
  private static final int HEADINGS_BELOW = 2;

  private static final Pattern SAFE_LINK =
      Pattern.compile("(?i)(https?://|mailto:)[^\\s\\p{Cc}<>\\\\`]+");
  private static final CharMatcher UNPRINTABLE =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')).precomputed();
  private static final CharMatcher VISIBLE = CharMatcher.whitespace().negate();

  private final Node into;

  /** The lists that the last line was in, outermost first. */
  private final List<ListBlock> lists = new ArrayList<>();

  private record Line(Attributes marker, List<Span> spans) {
    String kind() {
      return requireNonNullElse(marker.get("line"), "");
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
    List<String> code = new ArrayList<>();
    for (Line line : lines(spans)) {
      if (line.kind().equals("code")) {
        code.add(line.text());
      } else {
        out.addCode(code);
        out.add(line);
      }
    }
    out.addCode(code);
  }

  /** Markdown takes a carriage return for the end of a line, which would end a code span too. */
  static String printable(String text) {
    return UNPRINTABLE.replaceFrom(text, ' ').replace("\uFFFC", "");
  }

  private static List<Line> lines(List<Span> spans) {
    List<Line> lines = new ArrayList<>(List.of(new Line(Attributes.NONE, new ArrayList<>())));
    for (Span span : spans) {
      boolean afterMarker = false;
      for (String piece : Splitter.on('\n').split(span.text())) {
        if (afterMarker) {
          lines.add(new Line(span.attributes(), new ArrayList<>()));
        }
        afterMarker = true;
        lines.getLast().spans().add(new Span(printable(piece), span.attributes()));
      }
    }
    return lines;
  }

  private void addCode(List<String> lines) {
    if (!lines.isEmpty()) {
      FencedCodeBlock block = new FencedCodeBlock();
      block.setLiteral(String.join("\n", lines) + "\n");
      addOutsideLists(block);
      lines.clear();
    }
  }

  private void add(Line line) {
    if (VISIBLE.matchesNoneOf(line.text())) {
      return;
    }
    switch (line.kind()) {
      case "h1", "h2", "h3" -> {
        Heading heading = new Heading();
        heading.setLevel(HEADINGS_BELOW + line.kind().charAt(1) - '0');
        addOutsideLists(fill(heading, line));
      }
      case "bullet", "number", "check" -> addItem(line);
      case "quote" -> {
        Node quote = into.getLastChild() instanceof BlockQuote last ? last : new BlockQuote();
        quote.appendChild(fill(new Paragraph(), line));
        addOutsideLists(quote);
      }
      default -> addOutsideLists(fill(new Paragraph(), line));
    }
  }

  private void addOutsideLists(Node block) {
    lists.clear();
    into.appendChild(block);
  }

  private void addItem(Line line) {
    Integer indent = Ints.tryParse(requireNonNullElse(line.marker().get("indent"), ""));
    int depth = Math.clamp(requireNonNullElse(indent, 0), 0, Math.min(MOST_INDENT, lists.size()));
    boolean numbered = line.kind().equals("number");
    boolean continues =
        depth < lists.size() && (lists.get(depth) instanceof OrderedList) == numbered;
    lists.subList(continues ? depth + 1 : depth, lists.size()).clear();
    if (!continues) {
      ListBlock list = numbered ? new OrderedList() : new BulletList();
      list.setTight(true);
      (lists.isEmpty() ? into : lists.getLast().getLastChild()).appendChild(list);
      lists.add(list);
    }
    Paragraph text = new Paragraph();
    if (line.kind().equals("check")) {
      text.appendChild(new Text(isOn(line.marker(), "checked") ? "☑ " : "☐ "));
    }
    ListItem item = new ListItem();
    item.appendChild(fill(text, line));
    lists.getLast().appendChild(item);
  }

  /** Blanks stay outside the marks, as Markdown requires. */
  private static <B extends Node> B fill(B block, Line line) {
    StringBuilder plain = new StringBuilder();
    for (Span span : line.spans()) {
      String text = span.text();
      int start = VISIBLE.indexIn(text);
      int end = VISIBLE.lastIndexIn(text) + 1;
      Node marked = start < 0 ? null : mark(text.substring(start, end), span.attributes());
      if (marked == null || (marked instanceof Text && !isOn(span.attributes(), "underline"))) {
        plain.append(text); // Joined, so that the renderer sees what the pieces would spell.
      } else {
        addPlain(block, plain.append(text, 0, start));
        addMarked(block, marked, span.attributes());
        plain.append(text, end, text.length());
      }
    }
    addPlain(block, plain);
    return block;
  }

  private static void addPlain(Node block, StringBuilder plain) {
    if (!plain.isEmpty()) {
      block.appendChild(new Text(plain.toString()));
      plain.setLength(0);
    }
  }

  private static Node mark(String text, Attributes attributes) {
    Node node = isOn(attributes, "code") ? new Code(text) : new Text(text);
    node = wrap(node, isOn(attributes, "italic"), Emphasis::new);
    node = wrap(node, isOn(attributes, "bold"), StrongEmphasis::new);
    node = wrap(node, isOn(attributes, "strike"), () -> new Strikethrough("~~"));
    String link = requireNonNullElse(attributes.get("link"), "");
    return wrap(node, SAFE_LINK.matcher(link).matches(), () -> new Link(link, null));
  }

  private static boolean isOn(Attributes attributes, String key) {
    return "1".equals(attributes.get(key));
  }

  private static Node wrap(Node inner, boolean wanted, Supplier<Node> mark) {
    if (!wanted) {
      return inner;
    }
    Node outer = mark.get();
    outer.appendChild(inner);
    return outer;
  }

  /** Markdown has no underline of its own. */
  private static void addMarked(Node block, Node marked, Attributes attributes) {
    boolean underlined = isOn(attributes, "underline");
    if (underlined) {
      block.appendChild(html("<u>"));
    } else if (marked instanceof Code && block.getLastChild() instanceof Code) {
      block.appendChild(html("<!-- -->")); // Touching backticks would end neither span.
    }
    block.appendChild(marked);
    if (underlined) {
      block.appendChild(html("</u>"));
    }
  }

  private static Node html(String tag) {
    HtmlInline html = new HtmlInline();
    html.setLiteral(tag);
    return html;
  }
}
