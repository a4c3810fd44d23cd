package org.lattice.node.api;

import static java.time.ZoneOffset.UTC;
import static java.util.stream.Collectors.joining;

import com.google.common.html.HtmlEscapers;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.Heading;
import org.commonmark.node.Node;
import org.commonmark.node.Paragraph;
import org.commonmark.renderer.html.HtmlRenderer;
import org.commonmark.renderer.markdown.MarkdownRenderer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Authorship;
import org.lattice.document.Document;
import org.lattice.document.MessageInfo;
import org.lattice.document.Span;

/**
 * A conversation to read or file away. It is built once as a CommonMark tree, which a renderer
 * writes in each format. Replies follow their parent, in a quotation.
 */
final class Transcript {
  /** Deeper replies stand beside their parent. */
  private static final int MOST_DEPTH = 6;

  /** An inline reply quotes at most this many of the items before its anchor. */
  private static final int QUOTE_ITEMS = 70;

  private static final char ANCHOR = '\uFFFC';
  private static final List<Extension> EXTENSIONS = List.of(StrikethroughExtension.create());
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss 'UTC'", Locale.ROOT).withZone(UTC);

  private final String title;
  private final Node root = new org.commonmark.node.Document();

  private record Waiting(MessageInfo message, Node into, int depth) {}

  Transcript(String id, Document document) {
    title = InlineText.printable(document.attributes().getOrDefault("title", id));
    root.appendChild(heading(1, title));
    root.appendChild(
        InlineText.fill(
            new Paragraph(),
            Bodies.participants(document.participants()).stream()
                .map(one -> one.address() + " (" + one.role() + ")")
                .collect(joining(", ", "Participants: ", ""))));
    addMessages(document);
  }

  /** Says under the title if later changes are known to be missing. */
  Transcript noting(CopyStatus status) {
    String warning = status.warning();
    if (warning != null) {
      root.getFirstChild().insertAfter(InlineText.fill(new Paragraph(), warning));
    }
    return this;
  }

  String markdown() {
    return MarkdownRenderer.builder().extensions(EXTENSIONS).build().render(root);
  }

  String html() {
    return """
      <!doctype html>
      <html>
      <head>
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <title>%s</title>
      <style>
      :root { color-scheme: light dark; font: 16px/1.5 system-ui, sans-serif }
      body { max-width: 46rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
      h2 { font-size: .85rem; opacity: .7; margin: 1.75rem 0 0 }
      h3, h4, h5, p, ul, ol { margin: .25rem 0 }
      h3, h4, h5, p { white-space: pre-wrap }
      pre { overflow-x: auto; padding: .5rem; background: #8882 }
      blockquote { margin: .5rem 0; padding-left: 1rem; border-left: 2px solid #8886 }
      </style>
      </head>
      <body>
      %s</body>
      </html>
      """
        .formatted(
            HtmlEscapers.htmlEscaper().escape(title),
            HtmlRenderer.builder().extensions(EXTENSIONS).sanitizeUrls(true).build().render(root));
  }

  /** Without recursion, since replies may be 10,000 deep. */
  private void addMessages(Document document) {
    Map<Long, List<MessageInfo>> replies = shownReplies(document);
    Map<Long, String> quotes = new HashMap<>();
    ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    replies.getOrDefault(0L, List.of()).forEach(top -> waiting.addFirst(new Waiting(top, root, 0)));
    while (!waiting.isEmpty()) {
      Waiting next = waiting.removeFirst();
      MessageInfo message = next.message();
      List<MessageInfo> own = replies.getOrDefault(message.id(), List.of());
      List<Span> spans = document.spans(message.id());
      next.into().appendChild(heading(2, byline(document, message, quotes.remove(message.id()))));
      RichText.append(spans, next.into());
      Node thread = next.into();
      if (!own.isEmpty() && next.depth() < MOST_DEPTH) {
        thread = new BlockQuote();
        next.into().appendChild(thread);
      }
      Map<String, String> anchored = own.isEmpty() ? Map.of() : quotes(spans);
      for (MessageInfo reply : own) {
        waiting.addFirst(new Waiting(reply, thread, next.depth() + 1));
        quotes.put(reply.id(), anchored.get(Long.toString(reply.id())));
      }
    }
  }

  /** By parent, last first. A deleted message is shown only while a reply needs its place. */
  private static Map<Long, List<MessageInfo>> shownReplies(Document document) {
    Map<Long, List<MessageInfo>> replies = new HashMap<>();
    for (MessageInfo message : document.messages().reversed()) {
      if (!isGone(document, message) || replies.containsKey(message.id())) {
        replies.computeIfAbsent(message.parent(), _ -> new ArrayList<>()).add(message);
      }
    }
    return replies;
  }

  private static boolean isGone(Document document, MessageInfo message) {
    return message.deleted() && document.length(message.id()) == 0;
  }

  /** The words before each anchor, by the reply that it names. */
  private static Map<String, String> quotes(List<Span> spans) {
    Map<String, String> quotes = new HashMap<>();
    int[] items = spans.stream().flatMapToInt(span -> span.text().codePoints()).toArray();
    int end = 0;
    for (Span span : spans) {
      String reply = span.attributes().get("reply");
      for (int item : span.text().codePoints().toArray()) {
        if (item == ANCHOR && reply != null && !quotes.containsKey(reply)) {
          quotes.put(reply, wordsBefore(items, end));
        }
        end++;
      }
    }
    return quotes;
  }

  private static String wordsBefore(int[] items, int end) {
    int from = Math.max(0, end - QUOTE_ITEMS);
    String text = new String(items, from, end - from);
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
    return quote == null ? byline.toString() : byline + ", in reply to “" + quote + "”";
  }

  private static Heading heading(int level, String text) {
    Heading heading = new Heading();
    heading.setLevel(level);
    return InlineText.fill(heading, text);
  }
}
