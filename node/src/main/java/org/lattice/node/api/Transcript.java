package org.lattice.node.api;

import static java.time.ZoneOffset.UTC;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.html.HtmlEscapers;
import java.io.IOException;
import java.text.Bidi;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.Heading;
import org.commonmark.node.ListItem;
import org.commonmark.node.Node;
import org.commonmark.node.Paragraph;
import org.commonmark.renderer.html.HtmlRenderer;
import org.commonmark.renderer.markdown.MarkdownRenderer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Authorship;
import org.lattice.document.Copied;
import org.lattice.document.Document;
import org.lattice.document.MessageInfo;
import org.lattice.document.Span;

/**
 * A conversation to read or file away. It is made as CommonMark blocks, one after another, which a
 * renderer writes in either format. Replies follow their parent, in a quotation.
 */
final class Transcript {
  /** Deeper replies stand beside their parent. */
  private static final int MOST_DEPTH = 6;

  /** An inline reply quotes at most this many of the items before its anchor. */
  private static final int QUOTE_ITEMS = 70;

  private static final char ANCHOR = '\uFFFC';
  private static final List<Extension> EXTENSIONS =
      List.of(StrikethroughExtension.create(), new LazyBlocks.Extension());
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss 'UTC'", Locale.ROOT).withZone(UTC);

  private final Document document;
  private final String title;
  private final @Nullable String warning;

  /**
   * Those that it has linked to, by their paths in an {@link Archive}. Null if it only names them.
   */
  private @Nullable Map<String, Attachment> linked;

  /** By parent, last first. */
  private final Map<Long, List<MessageInfo>> replies;

  /** The words before the anchor of each inline reply that has yet to be written. */
  private final Map<Long, String> quotes = new HashMap<>();

  /** A warning goes under the title. */
  Transcript(String id, Document document, @Nullable String warning) {
    this.document = document;
    this.title = InlineText.printable(document.attributes().getOrDefault("title", id));
    this.warning = warning;
    this.replies = shownReplies(document);
  }

  /** Makes it link to its files. The result has them once it has been written. */
  Collection<Attachment> linkFiles() {
    linked = new LinkedHashMap<>();
    return linked.values();
  }

  void markdown(Appendable out) {
    MarkdownRenderer.builder().extensions(EXTENSIONS).build().render(root(), out);
  }

  void html(Appendable out) throws IOException {
    out.append(
        """
      <!doctype html>
      <html>
      <head>
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'%s">
      <title>%s</title>
      <style>
      :root { color-scheme: light dark; font: 16px/1.5 system-ui, sans-serif }
      body { max-width: 46rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
      h2 { font-size: .85rem; opacity: .7; margin: 1.75rem 0 0 }
      h3, h4, h5, p, ul, ol { margin: .25rem 0 }
      ul, ol { padding: 0 }
        img { display: block; max-width: 100%% }
      li { margin-inline-start: 2.5rem }
      h3, h4, h5, p { white-space: pre-wrap }
      pre { overflow-x: auto; padding: .5rem; background: #8882 }
      blockquote { margin: .5rem 0; padding-left: 1rem; border-left: 2px solid #8886 }
      </style>
      </head>
      <body>
      """
            .formatted(
                linked == null ? "" : "; img-src 'self' file:",
                HtmlEscapers.htmlEscaper().escape(title)));
    HtmlRenderer.builder()
        .extensions(EXTENSIONS)
        .sanitizeUrls(true)
        .attributeProviderFactory(_ -> Transcript::direct)
        .build()
        .render(root(), out);
    out.append("</body>\n</html>\n");
  }

  /**
   * Each line runs in the direction of its first letter, as on the screen. An item finds that
   * letter only if its own paragraph has no direction.
   */
  private static void direct(Node node, String tag, Map<String, String> attributes) {
    boolean isItemText = node.getParent() instanceof ListItem && node.getPrevious() == null;
    if (node instanceof Heading
        || node instanceof ListItem
        || (node instanceof Paragraph && !isItemText)
        || tag.equals("pre")) {
      attributes.put("dir", "auto");
    }
  }

  private Node root() {
    Node root = new org.commonmark.node.Document();
    root.appendChild(heading(1, title));
    if (warning != null) {
      root.appendChild(InlineText.fill(new Paragraph(), warning));
    }
    root.appendChild(
        InlineText.fill(
            new Paragraph(),
            Bodies.participants(document.participants()).stream()
                .map(one -> one.address() + " (" + one.role() + ")")
                .collect(joining(", ", "Participants: ", ""))));
    return LazyBlocks.in(root, out -> writeThread(repliesTo(0), 0, out));
  }

  /** Recurs only for the quotations, since replies may be 10,000 deep. */
  private void writeThread(List<MessageInfo> lastFirst, int depth, Consumer<Node> out) {
    ArrayDeque<MessageInfo> waiting = new ArrayDeque<>(lastFirst);
    while (!waiting.isEmpty()) {
      MessageInfo message = waiting.removeLast();
      out.accept(heading(2, byline(document, message, quotes.remove(message.id()))));
      if (!isGone(document, message)) {
        RichText.write(Iterables.transform(document.eachSpan(message.id()), this::shown), out);
      }
      List<MessageInfo> own = repliesTo(message.id());
      if (!own.isEmpty()) {
        findQuotes(message.id(), own);
        if (depth < MOST_DEPTH) {
          out.accept(LazyBlocks.in(new BlockQuote(), inner -> writeThread(own, depth + 1, inner)));
        } else {
          waiting.addAll(own);
        }
      }
    }
  }

  /** A file becomes its name. It keeps its attributes only if it is to be linked. */
  private Span shown(Span span) {
    Attachment file = Attachment.of(span.attributes());
    if (file == null) {
      return span;
    }
    if (linked != null && CharMatcher.is(ANCHOR).matchesAllOf(span.text())) {
      linked.put(file.path(), file);
      return new Span(file.name(), span.attributes());
    }
    return new Span(
        span.text().replaceFirst(Attachment.ITEM, Matcher.quoteReplacement(file.label())),
        span.attributes().with(Attributes.of(Attachment.KEY, "")));
  }

  private List<MessageInfo> repliesTo(long message) {
    return replies.getOrDefault(message, List.of());
  }

  /** A deleted message is shown only while a reply needs its place. */
  private static Map<Long, List<MessageInfo>> shownReplies(Document document) {
    Map<Long, List<MessageInfo>> replies = new HashMap<>();
    for (MessageInfo message : document.messages().reversed()) {
      if (!isGone(document, message) || replies.containsKey(message.id())) {
        replies.computeIfAbsent(message.parent(), _ -> new ArrayList<>()).add(message);
      }
    }
    return replies;
  }

  /** A style or an inline reply that crosses a deletion leaves a marker, but nothing to read. */
  private static boolean isGone(Document document, MessageInfo message) {
    return message.deleted()
        && Iterables.all(document.eachSpan(message.id()), Transcript::isOnlyMarkers);
  }

  private static boolean isOnlyMarkers(Span span) {
    return Attachment.of(span.attributes()) == null
        && span.text().chars().allMatch(c -> c == ANCHOR || (c == '\n' && RichText.isFirst(span)));
  }

  private void findQuotes(long message, List<MessageInfo> own) {
    Map<String, Long> unseen = new HashMap<>();
    own.forEach(reply -> unseen.put(Long.toString(reply.id()), reply.id()));
    StringBuilder text = new StringBuilder();
    for (Span span : document.eachSpan(message)) {
      int anchor = span.text().indexOf(ANCHOR);
      Long reply = anchor < 0 ? null : unseen.remove(span.attributes().get("reply"));
      int start = text.length();
      text.append(span.text());
      if (reply != null) {
        quotes.put(reply, wordsBefore(text, start + anchor));
      }
      Attachment file = anchor < 0 ? null : Attachment.of(span.attributes());
      if (file != null) {
        text.append('[').append(file.name()).append(']');
      }
    }
  }

  private static String wordsBefore(StringBuilder whole, int end) {
    int from = end;
    for (int items = 0; items < QUOTE_ITEMS && from > 0; items++) {
      from = whole.offsetByCodePoints(from, -1);
    }
    String text = whole.substring(from, end);
    int start = text.lastIndexOf('\n') + 1;
    String line = text.substring(start).replace(String.valueOf(ANCHOR), "");
    return start == 0 && from > 0 ? "…" + line.substring(line.indexOf(' ') + 1) : line;
  }

  private static String byline(Document document, MessageInfo message, @Nullable String quote) {
    if (isGone(document, message)) {
      return "This message was deleted.";
    }
    Authorship authorship = document.authorship(message.id());
    String started = TIME.format(Instant.ofEpochMilli(message.timeMillis()));
    String changed = TIME.format(Instant.ofEpochMilli(authorship.changedMillis()));
    StringBuilder byline = new StringBuilder(message.author() + ", " + started);
    Copied copied = Copied.of(document.eachSpan(message.id()));
    if (copied != null) {
      byline.append(
          ", copied from a message by %s of %s"
              .formatted(copied.author(), TIME.format(Instant.ofEpochMilli(copied.timeMillis()))));
    }
    if (!authorship.editors().isEmpty()) {
      byline.append(", edited by ").append(String.join(", ", authorship.editors()));
    }
    if (!authorship.editors().isEmpty() || !changed.equals(started)) {
      byline.append(", last changed ").append(changed);
    }
    if (message.deleted()) {
      byline.append(" (edited while being deleted)");
    }
    if (Long.toString(message.id()).equals(document.attributes().get("summary"))) {
      byline.append(" (summary)");
    }
    return quote == null ? byline.toString() : byline + ", in reply to “" + isolated(quote) + "”";
  }

  /** Right-to-left words keep their own order amid a byline. */
  private static String isolated(String text) {
    boolean needsIt = Bidi.requiresBidi(text.toCharArray(), 0, text.length());
    return needsIt ? "\u2068" + text + "\u2069" : text;
  }

  private static Heading heading(int level, String text) {
    Heading heading = new Heading();
    heading.setLevel(level);
    return InlineText.fill(heading, text);
  }
}
