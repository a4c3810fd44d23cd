package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import org.lattice.document.Span;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** {@link SlackPayload} as in release 0.4.0, faults and all. See {@link Readings}. */
final class EarlierSlackPayload {
  private static final String FORM = "payload=";
  private static final Map<String, String> PLAIN = Map.of();
  private static final Map<String, String> BOLD = Map.of("bold", "1");

  private final EarlierLines lines = new EarlierLines();
  private final EarlierMarkdownText markdown = new EarlierMarkdownText(lines);
  private final EarlierSlackText markup = new EarlierSlackText(lines);

  private EarlierSlackPayload() {}

  /** The body is JSON, or a form whose one field {@code payload} is. */
  static List<Span> parse(String body) {
    Lines.checkSize(body.length());
    JsonNode payload;
    try {
      payload =
          Json.MAPPER.readTree(
              body.startsWith(FORM)
                  ? URLDecoder.decode(body.substring(FORM.length()), UTF_8)
                  : body);
    } catch (JacksonException e) {
      throw HttpException.badRequest("The body is not JSON: " + e.getOriginalMessage());
    }
    EarlierSlackPayload message = new EarlierSlackPayload();
    message.add(payload);
    if (message.lines.isEmpty()) {
      throw HttpException.badRequest("Give some text, blocks or attachments.");
    }
    return message.lines.finish();
  }

  private void add(JsonNode payload) {
    payload.path("blocks").forEach(this::block);
    // Beside blocks, it is only for Slack's notifications.
    if (lines.isEmpty()) {
      if (payload.path("mrkdwn").asBoolean(true)) {
        markup.add(text(payload, "text"));
      } else {
        plain(text(payload, "text"), PLAIN, "");
      }
    }
    payload.path("attachments").forEach(this::attachment);
  }

  private void attachment(JsonNode attachment) {
    markup.add(text(attachment, "pretext"));
    plain(text(attachment, "author_name"), PLAIN, text(attachment, "author_link"));
    plain(text(attachment, "title"), BOLD, text(attachment, "title_link"));
    boolean bare =
        (text(attachment, "title") + text(attachment, "text")).isBlank()
            && attachment.path("fields").isEmpty()
            && attachment.path("blocks").isEmpty();
    markup.add(text(attachment, bare ? "fallback" : "text"));
    for (JsonNode field : attachment.path("fields")) {
      plain(text(field, "title"), BOLD, "");
      markup.add(text(field, "value"));
    }
    attachment.path("blocks").forEach(this::block);
    for (JsonNode action : attachment.path("actions")) {
      link(text(action, "text"), text(action, "url"));
    }
    link("", text(attachment, "image_url"));
    markup.add(text(attachment, "footer"));
  }

  /** Or an element of one, or a text object. */
  private void block(JsonNode block) {
    switch (text(block, "type")) {
      case "mrkdwn" -> markup.add(text(block, "text"));
      case "markdown" -> markdown.add(text(block, "text"));
      case "header" ->
          lines.addLines(
              EarlierSlackText.unescape(text(block.path("text"), "text")), Map.of("line", "h2"));
      case "image" -> link(text(block, "alt_text"), text(block, "image_url"));
      case "button" -> link(text(block.path("text"), "text"), text(block, "url"));
      case "rich_text_section" -> richText(block, PLAIN);
      case "rich_text_quote" -> richText(block, Map.of("line", "quote"));
      case "rich_text_preformatted" -> richText(block, Map.of("line", "code"));
      default -> {
        // Of a kind that is not known here, at least the words arrive.
        if (block.path("text").isValueNode()) {
          plain(text(block, "text"), PLAIN, "");
        }
        for (String part : List.of("title", "text", "fields", "elements", "rows", "accessory")) {
          if (block.path(part).isContainer()) {
            block(block.path(part));
          }
        }
        if (block.isArray()) {
          block.forEach(this::block);
        }
      }
    }
  }

  private void richText(JsonNode section, Map<String, String> marker) {
    lines.start(marker);
    for (JsonNode element : section.path("elements")) {
      switch (text(element, "type")) {
        case "broadcast" -> lines.add("@everyone", Map.of("mention", "everyone"));
        case "link" -> lines.addLink(text(element, "text"), text(element, "url"), PLAIN);
        default -> lines.add(text(element, "text"), PLAIN, marker);
      }
    }
  }

  private void link(String label, String url) {
    if (!url.isEmpty()) {
      plain(label.isBlank() ? url : label, PLAIN, url);
    }
  }

  private void plain(String text, Map<String, String> style, String url) {
    if (!text.isBlank()) {
      lines.start(PLAIN);
      lines.addLink(EarlierSlackText.unescape(text).stripTrailing(), url, style);
    }
  }

  private static String text(JsonNode owner, String field) {
    JsonNode value = owner.path(field);
    if (value.isContainer()) {
      throw HttpException.badRequest("The field " + field + " is malformed.");
    }
    return value.isNull() ? "" : value.asString("");
  }
}
