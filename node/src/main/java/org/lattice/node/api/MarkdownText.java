package org.lattice.node.api;

import static org.lattice.node.api.Lines.marker;
import static org.lattice.node.api.Lines.with;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.strikethrough.Strikethrough;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.Code;
import org.commonmark.node.Emphasis;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.HardLineBreak;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Image;
import org.commonmark.node.IndentedCodeBlock;
import org.commonmark.node.Link;
import org.commonmark.node.LinkReferenceDefinition;
import org.commonmark.node.ListBlock;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.node.Paragraph;
import org.commonmark.node.SoftLineBreak;
import org.commonmark.node.StrongEmphasis;
import org.commonmark.node.Text;
import org.commonmark.node.ThematicBreak;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Span;

/**
 * Turns CommonMark into a message's lines. What a message cannot show, such as HTML, stays text.
 */
final class MarkdownText {
  private static final int MOST_HEADING = 3;
  private static final String MENTION = "mention:";
  private static final Pattern BOX = Pattern.compile("\\[([ xX])] ");
  private static final Pattern LANGUAGE = Pattern.compile("[\\w+#.{}-]*");

  private final MarkdownParser parser = new MarkdownParser();
  private final Set<String> destinations = new HashSet<>(Set.of("", "#"));
  private final Lines lines;

  MarkdownText(Lines lines) {
    this.lines = lines;
  }

  static List<Span> parse(String markdown) {
    Lines lines = new Lines();
    new MarkdownText(lines).add(markdown);
    return lines.finish();
  }

  void add(String markdown) {
    Node document = parser.parse(markdown);
    noteDestinations(document);
    blocks(document.getFirstChild(), "", 0);
  }

  private void noteDestinations(Node parent) {
    for (Node node = parent.getFirstChild(); node != null; node = node.getNext()) {
      switch (node) {
        case Link link -> destinations.add(link.getDestination());
        case Image image -> destinations.add(image.getDestination());
        default -> {}
      }
      noteDestinations(node);
    }
  }

  /** Adds a block and those after it. Their paragraphs become lines of the given kind. */
  private void blocks(@Nullable Node first, String kind, int indent) {
    Map<String, String> plain = marker(kind, indent);
    for (Node block = first; block != null; block = block.getNext()) {
      switch (block) {
        case Paragraph _ -> line(block, plain, plain);
        case Heading heading -> {
          var marker = marker("h" + Math.min(heading.getLevel(), MOST_HEADING), indent);
          line(block, marker, marker);
        }
        case BlockQuote _ -> blocks(block.getFirstChild(), "quote", indent);
        case ListBlock list -> items(list, indent);
        case FencedCodeBlock code -> {
          String words = LANGUAGE.matcher(code.getInfo()).matches() ? "" : code.getInfo() + "\n";
          lines.addLines(words + code.getLiteral(), marker("code", indent));
        }
        case IndentedCodeBlock code -> lines.addLines(code.getLiteral(), marker("code", indent));
        case HtmlBlock html -> lines.addLines(html.getLiteral(), plain);
        case ThematicBreak _ -> lines.addLines("---", plain);
        case LinkReferenceDefinition unused
            when !destinations.contains(unused.getDestination()) -> {
          String title = unused.getTitle() == null ? "" : " \"" + unused.getTitle() + "\"";
          lines.addLines("[" + unused.getLabel() + "]: " + unused.getDestination() + title, plain);
        }
        default -> {} // A definition that a link uses, or that leads nowhere and is a comment.
      }
    }
  }

  private void items(ListBlock list, int indent) {
    long count = 0;
    for (Node item = list.getFirstChild(); item != null; item = item.getNext()) {
      Node rest = item.getFirstChild();
      if (list instanceof OrderedList numbered) {
        lines.startNumbered(indent, numbered.getMarkerStartNumber() + count++);
      } else if (rest instanceof Paragraph && rest.getFirstChild() instanceof Text text) {
        lines.start(takeBox(text, marker("bullet", indent)));
      } else {
        lines.start(marker("bullet", indent));
      }
      if (rest instanceof Paragraph) {
        inlines(rest, Map.of(), marker("", indent + 1));
        rest = rest.getNext();
      }
      blocks(rest, "", indent + 1);
    }
  }

  private static Map<String, String> takeBox(Text text, Map<String, String> marker) {
    Matcher box = BOX.matcher(text.getLiteral());
    if (!box.lookingAt()) {
      return marker;
    }
    text.setLiteral(text.getLiteral().substring(box.end()));
    Map<String, String> check = with(marker, "line", "check");
    return box.group(1).isBlank() ? check : with(check, "checked", "1");
  }

  private void line(Node block, Map<String, String> marker, Map<String, String> afterBreak) {
    lines.start(marker);
    inlines(block, Map.of(), afterBreak);
  }

  private void inlines(Node parent, Map<String, String> style, Map<String, String> afterBreak) {
    for (Node node = parent.getFirstChild(); node != null; node = node.getNext()) {
      switch (node) {
        case Text text -> lines.add(text.getLiteral(), style, afterBreak);
        case HtmlInline html -> lines.add(html.getLiteral(), style, afterBreak);
        case Code code -> lines.add(code.getLiteral(), with(style, "code", "1"));
        case SoftLineBreak _, HardLineBreak _ -> lines.start(afterBreak);
        case Emphasis _ -> inlines(node, with(style, "italic", "1"), afterBreak);
        case StrongEmphasis _ -> inlines(node, with(style, "bold", "1"), afterBreak);
        case Strikethrough _ -> inlines(node, with(style, "strike", "1"), afterBreak);
        case Link link -> link(node, link.getDestination(), style, afterBreak);
        case Image image -> link(node, image.getDestination(), style, afterBreak);
        default -> inlines(node, style, afterBreak);
      }
    }
  }

  private void link(
      Node node, String to, Map<String, String> style, Map<String, String> afterBreak) {
    if (to.startsWith(MENTION)) {
      String named = to.substring(MENTION.length());
      String whom = named.equals("everyone") ? named : PeopleCalls.address(named);
      Map<String, String> mention = with(style, "mention", whom);
      lines.add(hasWords(node) ? "" : "@" + whom, mention);
      inlines(node, mention, afterBreak);
    } else if (!to.isEmpty() && (style.containsKey("link") || style.containsKey("mention"))) {
      // Text leads to one place only, so the inner address follows it.
      inlines(node, style, afterBreak);
      lines.add(" (", Map.of());
      lines.addLink("", to, Map.of(), afterBreak);
      lines.add(")", Map.of());
    } else if (hasWords(node)) {
      inlines(node, Lines.linked(style, to), afterBreak);
      lines.endLink(to);
    } else {
      lines.addLink("", to, style, afterBreak);
      inlines(node, Lines.linked(style, to), afterBreak);
    }
  }

  private static boolean hasWords(Node parent) {
    for (Node node = parent.getFirstChild(); node != null; node = node.getNext()) {
      boolean found =
          switch (node) {
            case Text text -> !text.getLiteral().isBlank();
            case Code code -> !code.getLiteral().isBlank();
            case HtmlInline _ -> true;
            default -> hasWords(node);
          };
      if (found) {
        return true;
      }
    }
    return false;
  }
}
