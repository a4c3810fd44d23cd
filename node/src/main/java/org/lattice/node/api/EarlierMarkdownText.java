package org.lattice.node.api;

import static org.lattice.node.api.Lines.with;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.strikethrough.Strikethrough;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.BulletList;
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

/** {@link MarkdownText} as in release 0.4.0, faults and all. See {@link Readings}. */
final class EarlierMarkdownText {
  private static final int MOST_HEADING = 3;
  private static final String MENTION = "mention:";
  private static final Pattern BOX = Pattern.compile("\\[([ xX])] ");

  private final MarkdownParser parser = new MarkdownParser();
  private final EarlierLines lines;

  EarlierMarkdownText(EarlierLines lines) {
    this.lines = lines;
  }

  static List<Span> parse(String markdown) {
    EarlierLines lines = new EarlierLines();
    new EarlierMarkdownText(lines).add(markdown);
    return lines.finish();
  }

  void add(String markdown) {
    blocks(parser.parse(markdown).getFirstChild(), "", 0);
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
        case FencedCodeBlock code -> lines.addLines(code.getLiteral(), marker("code", indent));
        case IndentedCodeBlock code -> lines.addLines(code.getLiteral(), marker("code", indent));
        case HtmlBlock html -> lines.addLines(html.getLiteral(), plain);
        case ThematicBreak _ -> lines.addLines("---", plain);
        default -> {} // A link's definition.
      }
    }
  }

  private void items(ListBlock list, int indent) {
    for (Node item = list.getFirstChild(); item != null; item = item.getNext()) {
      Map<String, String> marker =
          marker(list instanceof OrderedList ? "number" : "bullet", indent);
      if (list instanceof OrderedList numbered
          && item.getPrevious() == null
          && (numbered.getMarkerStartNumber() != 1 || list.getPrevious() instanceof OrderedList)) {
        marker = with(marker, "start", numbered.getMarkerStartNumber().toString());
      }
      Node rest = item.getFirstChild();
      if (rest instanceof Paragraph) {
        if (list instanceof BulletList && rest.getFirstChild() instanceof Text text) {
          marker = takeBox(text, marker);
        }
        line(rest, marker, marker("", indent + 1));
        rest = rest.getNext();
      } else {
        lines.start(marker);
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
      String whom = to.substring(MENTION.length());
      inlines(
          node,
          with(style, "mention", whom.equals("everyone") ? whom : PeopleCalls.address(whom)),
          afterBreak);
    } else if (node.getFirstChild() == null) {
      lines.addLink("", to, style);
    } else {
      inlines(node, Lines.linked(style, to), afterBreak);
      lines.endLink(to);
    }
  }

  private static Map<String, String> marker(String kind, int indent) {
    Map<String, String> marker = kind.isEmpty() ? Map.of() : Map.of("line", kind);
    return indent == 0 ? marker : with(marker, "indent", Integer.toString(indent));
  }
}
