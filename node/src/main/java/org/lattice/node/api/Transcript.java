package org.lattice.node.api;

import static java.time.ZoneOffset.UTC;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.html.HtmlEscapers;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.Heading;
import org.commonmark.node.Node;
import org.commonmark.node.Paragraph;
import org.commonmark.node.Text;
import org.commonmark.renderer.html.HtmlRenderer;
import org.commonmark.renderer.markdown.MarkdownRenderer;
import org.lattice.document.Document;
import org.lattice.document.MessageInfo;

/**
 * A conversation to read or file away. It is built once as a CommonMark tree, whose renderers do
 * all the escaping. Replies follow their parent, in a quotation.
 */
final class Transcript {
  /** Deeper replies stand beside their parent. */
  private static final int MOST_DEPTH = 6;

  private static final List<Extension> EXTENSIONS = List.of(StrikethroughExtension.create());
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss 'UTC'", Locale.ROOT).withZone(UTC);

  private final String title;
  private final Node root = new org.commonmark.node.Document();

  private record Waiting(MessageInfo message, Node into, int depth) {}

  Transcript(String id, Document document) {
    title = RichText.printable(document.attributes().getOrDefault("title", id));
    root.appendChild(heading(1, title));
    Paragraph participants = new Paragraph();
    participants.appendChild(
        new Text(
            Bodies.participants(document.participants()).stream()
                .map(one -> one.address() + " (" + one.role() + ")")
                .collect(joining(", ", "Participants: ", ""))));
    root.appendChild(participants);
    addMessages(document);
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
      p { white-space: pre-wrap }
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
    Map<Long, List<MessageInfo>> replies =
        document.messages().stream().collect(groupingBy(MessageInfo::parent));
    String summary = document.attributes().getOrDefault("summary", "");
    ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    replies.getOrDefault(0L, List.of()).forEach(top -> waiting.add(new Waiting(top, root, 0)));
    while (!waiting.isEmpty()) {
      Waiting next = waiting.removeFirst();
      MessageInfo message = next.message();
      List<MessageInfo> own = replies.getOrDefault(message.id(), List.of());
      if (document.length(message.id()) == 0 && own.isEmpty()) {
        continue;
      }
      next.into().appendChild(heading(2, byline(message, summary)));
      RichText.append(document.spans(message.id()), next.into());
      Node thread = next.into();
      if (!own.isEmpty() && next.depth() < MOST_DEPTH) {
        thread = new BlockQuote();
        next.into().appendChild(thread);
      }
      for (MessageInfo reply : own.reversed()) {
        waiting.addFirst(new Waiting(reply, thread, next.depth() + 1));
      }
    }
  }

  private static String byline(MessageInfo message, String summary) {
    return message.author()
        + ", "
        + TIME.format(Instant.ofEpochMilli(message.timeMillis()))
        + (message.deleted() ? " (deleted)" : "")
        + (summary.equals(Long.toString(message.id())) ? " (summary)" : "");
  }

  private static Heading heading(int level, String text) {
    Heading heading = new Heading();
    heading.setLevel(level);
    heading.appendChild(new Text(text));
    return heading;
  }
}
