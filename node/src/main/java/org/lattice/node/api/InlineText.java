package org.lattice.node.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.html.HtmlEscapers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.strikethrough.Strikethrough;
import org.commonmark.node.Code;
import org.commonmark.node.Emphasis;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.StrongEmphasis;
import org.commonmark.node.Text;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Mentions;
import org.lattice.document.Span;

/**
 * Turns one line's spans into CommonMark inlines. The renderers escape text, but leave it to the
 * tree to be one that Markdown can spell: blanks at an edge vanish, and whether {@code **} counts
 * depends on its neighbours. Such a character is written as a numeric reference, which both formats
 * read as that character and Markdown's rules see as punctuation.
 */
final class InlineText {
  private static final List<String> STYLES =
      List.of("bold", "italic", "strike", "underline", "code");

  /** These are written as delimiters, */
  private static final Set<String> DELIMITED = Set.of("bold", "italic", "strike");

  /** and these do not show on a blank. */
  private static final Set<String> UNSEEN_ON_BLANKS = Set.of("bold", "italic");

  private static final String PICTURE = "picture";
  private static final int MOST_LINK_LENGTH = 2500;
  static final Pattern SAFE_LINK = Pattern.compile("(?is)(https?|mailto):.+");

  /** What the renderers write unchanged. Any other address goes into a tag. */
  private static final Pattern SIMPLE_LINK =
      Pattern.compile("(?!.*&#?\\w+;)[\\w:/?#@.~%=&;+,!$*-]+");

  private static final CharMatcher UNPRINTABLE =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')).precomputed();
  private static final CharMatcher BLANK = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

  /** Text of one look. */
  private record Piece(StringBuilder text, Set<String> styles, String link) {
    boolean isPlain() {
      return styles.isEmpty() && link.isEmpty();
    }

    boolean isDelimited() {
      return link.isEmpty() && styles.stream().anyMatch(DELIMITED::contains);
    }

    /** Whether its delimiter counts even beside a letter, given its own character at that end. */
    boolean bindsBesideLetters(int edge) {
      return !isDelimited() || (styles.size() == 1 && Character.isLetterOrDigit(edge));
    }

    int first() {
      return text.codePointAt(0);
    }

    int last() {
      return text.codePointBefore(text.length());
    }
  }

  private InlineText() {}

  /** Markdown takes a carriage return for the end of a line, which would end a code span too. */
  static String printable(String text) {
    return UNPRINTABLE.replaceFrom(text, ' ').replace("\uFFFC", "");
  }

  static <B extends Node> B fill(B block, String text) {
    return fill(block, List.of(new Span(printable(text), Attributes.NONE)));
  }

  /** The spans' text must be {@link #printable}. */
  static <B extends Node> B fill(B block, List<Span> spans) {
    List<Piece> pieces = pieces(spans);
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      Piece before = i == 0 ? null : pieces.get(i - 1);
      Piece after = i + 1 == pieces.size() ? null : pieces.get(i + 1);
      if (piece.isPlain()) {
        addText(
            block,
            piece.text().toString(),
            before == null
                ? isBlank(piece.first()) || piece.first() == '+'
                : !before.bindsBesideLetters(before.last()) && !isBoundary(piece.first()),
            after == null
                ? isBlank(piece.last())
                : !after.bindsBesideLetters(after.first()) && !isBoundary(piece.last()));
      } else {
        if (before != null && !before.isPlain()) {
          block.appendChild(html("<!-- -->")); // Delimiters that touch would be read as one.
        }
        addStyled(block, piece);
      }
    }
    return block;
  }

  /** Empty unless there is one that may be shown. */
  static String link(Attributes attributes) {
    String link = requireNonNullElse(attributes.get("link"), "");
    return link.length() <= MOST_LINK_LENGTH && SAFE_LINK.matcher(link).matches() ? link : "";
  }

  static Node html(String literal) {
    HtmlInline html = new HtmlInline();
    html.setLiteral(literal);
    return html;
  }

  private static List<Piece> pieces(List<Span> spans) {
    List<Piece> pieces = new ArrayList<>();
    for (Span span : spans) {
      Set<String> styles = new TreeSet<>(STYLES);
      styles.removeIf(style -> !"1".equals(span.attributes().get(style)));
      if (span.attributes().get(Mentions.KEY) != null) {
        styles.add("bold");
      }
      String link = link(span.attributes());
      Attachment file = Attachment.of(span.attributes());
      if (file != null) {
        link = FileCalls.ESCAPER.escape(file.path());
        if (file.isPicture()) {
          styles.add(PICTURE);
        }
      }
      String text = span.text();
      String core =
          link.isEmpty() && UNSEEN_ON_BLANKS.containsAll(styles) ? BLANK.trimFrom(text) : text;
      int start = text.indexOf(core);
      extend(pieces, text.substring(0, start), Set.of(), "");
      extend(pieces, core, styles, link);
      extend(pieces, text.substring(start + core.length()), Set.of(), "");
    }
    return pieces;
  }

  /** Joins text of one look, so that the renderer sees what the parts would spell. */
  private static void extend(List<Piece> pieces, String text, Set<String> styles, String link) {
    Piece last = pieces.isEmpty() ? null : pieces.getLast();
    if (last != null && last.styles().equals(styles) && last.link().equals(link)) {
      last.text().append(text);
    } else if (!text.isEmpty()) {
      pieces.add(new Piece(new StringBuilder(text), styles, link));
    }
  }

  private static void addStyled(Node block, Piece piece) {
    Node parent = block;
    if (SIMPLE_LINK.matcher(piece.link()).matches()) {
      parent = open(parent, new Link(piece.link(), null));
    } else if (!piece.link().isEmpty()) {
      String href = HtmlEscapers.htmlEscaper().escape(printable(piece.link()));
      parent.appendChild(html("<a href=\"" + href + "\">"));
    }
    Set<String> styles = piece.styles();
    parent = styles.contains(PICTURE) ? open(parent, new Image(piece.link(), null)) : parent;
    parent = styles.contains("strike") ? open(parent, new Strikethrough("~~")) : parent;
    parent = styles.contains("bold") ? open(parent, new StrongEmphasis()) : parent;
    parent = styles.contains("italic") ? open(parent, new Emphasis("*")) : parent;
    if (styles.contains("underline")) {
      parent.appendChild(html("<u>")); // Markdown has none of its own.
    }
    if (styles.contains("code")) {
      parent.appendChild(new Code(piece.text().toString()));
    } else {
      addText(parent, piece.text().toString(), isBlank(piece.first()), isBlank(piece.last()));
    }
    if (styles.contains("underline")) {
      parent.appendChild(html("</u>"));
    }
    if (!piece.link().isEmpty() && !SIMPLE_LINK.matcher(piece.link()).matches()) {
      block.appendChild(html("</a>"));
    }
  }

  private static Node open(Node parent, Node child) {
    parent.appendChild(child);
    return child;
  }

  private static void addText(Node parent, String text, boolean referFirst, boolean referLast) {
    int from = referFirst ? text.offsetByCodePoints(0, 1) : 0;
    int to = Math.max(from, text.offsetByCodePoints(text.length(), referLast ? -1 : 0));
    if (from > 0) {
      parent.appendChild(reference(text.codePointAt(0)));
    }
    if (from < to) {
      parent.appendChild(new Text(text.substring(from, to)));
    }
    if (to < text.length()) {
      parent.appendChild(reference(text.codePointAt(to)));
    }
  }

  private static Node reference(int codePoint) {
    return html("&#" + codePoint + ";");
  }

  private static boolean isBlank(int codePoint) {
    return Character.isBmpCodePoint(codePoint) && BLANK.matches((char) codePoint);
  }

  /** What every edition of CommonMark takes for a blank or for punctuation. */
  private static boolean isBoundary(int codePoint) {
    return codePoint >= ' ' && codePoint < 0x7F && !Character.isLetterOrDigit(codePoint);
  }
}
