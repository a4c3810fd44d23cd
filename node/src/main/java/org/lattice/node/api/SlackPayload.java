package org.lattice.node.api;

import static java.util.stream.Collectors.toSet;
import static org.lattice.node.api.SlackJson.objects;
import static org.lattice.node.api.SlackJson.text;
import static org.lattice.node.api.SlackJson.words;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lattice.document.Span;
import org.lattice.node.http.HttpException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns what a program would send to one of Slack's incoming webhooks into a message. Fields that
 * hold nothing to read, such as the channel and the icon, are passed over.
 */
final class SlackPayload {
  private static final Map<String, String> PLAIN = Map.of();
  private static final Map<String, String> BOLD = Map.of("bold", "1");
  private static final Map<String, String> CHECK = Map.of("line", "check");

  /** The parts of a block that are read first, in this order. */
  private static final List<String> PARTS =
      List.of("title", "label", "text", "description", "fields", "elements", "rows", "accessory");

  /** Of its other strings and numbers, these are not for readers. */
  private static final Pattern SETTING =
      Pattern.compile(
          "type|style|color|align|width|border|source|(.*_)?id|(min|max)_.*|.*icon_url");

  private static final Set<String> ADDRESSES =
      Set.of("url", "title_url", "video_url", "image_url", "thumbnail_url");

  /** A control's dialog and settings. */
  private static final Set<String> UNSHOWN = Set.of("confirm", "filter", "dispatch_action_config");

  /** These repeat some of a control's options, if it lists those. */
  private static final Set<String> CHOSEN = Set.of("initial_option", "initial_options");

  private final Lines lines = new Lines();
  private final SlackText markup = new SlackText(lines);
  private final MarkdownText markdown = new MarkdownText(lines);
  private final SlackRichText rich = new SlackRichText(lines);

  private SlackPayload() {}

  static List<Span> parse(String body) {
    Lines.checkSize(body.length());
    SlackPayload message = new SlackPayload();
    message.add(SlackJson.read(HookBody.json(body), "The body"));
    if (message.lines.isBlank()) {
      throw HttpException.badRequest("Give some text, blocks or attachments.");
    }
    return message.lines.finish();
  }

  private void add(JsonNode payload) {
    objects(payload, "blocks").forEach(this::block);
    // Beside blocks, it is only for Slack's notifications.
    if (lines.isBlank()) {
      if (payload.path("mrkdwn").asBoolean(true)) {
        markup.add(text(payload, "text"));
      } else {
        plain(text(payload, "text"), PLAIN, "");
      }
    }
    objects(payload, "attachments").forEach(this::attachment);
  }

  private void attachment(JsonNode attachment) {
    addPart(attachment, "pretext", text(attachment, "pretext"));
    plain(text(attachment, "author_name"), PLAIN, text(attachment, "author_link"));
    plain(text(attachment, "author_subname"), PLAIN, "");
    plain(text(attachment, "title"), BOLD, text(attachment, "title_link"));
    boolean bare =
        (text(attachment, "title") + text(attachment, "text")).isBlank()
            && objects(attachment, "fields").isEmpty()
            && objects(attachment, "blocks").isEmpty();
    addPart(attachment, "text", text(attachment, "text"));
    if (bare) {
      markup.addUnstyled(text(attachment, "fallback"));
    }
    for (JsonNode field : objects(attachment, "fields")) {
      if (!field.isEmpty() && !field.has("title") && !field.has("value") && !field.has("short")) {
        throw SlackJson.malformed("fields");
      }
      plain(text(field, field.has("title") ? "title" : "name"), BOLD, "");
      addPart(attachment, "fields", text(field, "value"));
    }
    objects(attachment, "blocks").forEach(this::block);
    objects(attachment, "actions").forEach(this::button);
    link("", text(attachment, "image_url"));
    link("", text(attachment, "thumb_url"));
    markup.add(text(attachment, "footer"));
  }

  private void addPart(JsonNode attachment, String part, String text) {
    JsonNode styled = attachment.path("mrkdwn_in");
    if (styled.isArray() && styled.values().stream().map(SlackJson::text).noneMatch(part::equals)) {
      markup.addUnstyled(text);
    } else {
      markup.add(text);
    }
  }

  /** Or an element of one, or a text object. */
  private void block(JsonNode block) {
    switch (text(block, "type")) {
      case "mrkdwn" -> markup.add(text(block, "text"));
      case "markdown" -> markdown.add(text(block, "text"));
      case "header" ->
          lines.addLines(SlackText.unescape(words(block, "text")), Map.of("line", "h2"));
      case "image" -> {
        plain(words(block, "title"), PLAIN, "");
        String url = text(block, "image_url");
        link(text(block, "alt_text"), url.isEmpty() ? text(block.path("slack_file"), "url") : url);
      }
      case "button" -> button(block);
      case "rich_text_section" -> rich.section(block, "");
      case "rich_text_quote" -> rich.section(block, "quote");
      case "rich_text_preformatted" -> rich.section(block, "code");
      case "rich_text_list" -> rich.list(block);
      default -> parts(block, chosenIn(block));
    }
  }

  /** Of a kind that is not known here, at least the words and addresses arrive. */
  private void parts(JsonNode block, Set<HashCode> chosen) {
    if (block.isArray()) {
      block.forEach(this::block);
    } else if (block.isValueNode()) {
      plain(text(block), PLAIN, "");
    }
    Set<String> names = new LinkedHashSet<>(PARTS);
    names.removeIf(name -> !block.has(name));
    names.addAll(block.propertyNames());
    names.removeAll(UNSHOWN);
    if (block.has("options") || block.has("option_groups")) {
      names.removeAll(CHOSEN);
    }
    boolean hasTicks = !chosen.isEmpty() || text(block, "type").equals("checkboxes");
    for (String name : names) {
      JsonNode part = block.path(name);
      if (part.isValueNode() && ADDRESSES.contains(name)) {
        link("", text(part));
      } else if (part.isArray() && name.equals("rows")) {
        part.forEach(this::row);
      } else if (part.isArray() && name.equals("option_groups")) {
        part.forEach(group -> parts(group, chosen));
      } else if (part.isArray() && name.equals("options") && hasTicks) {
        part.forEach(option -> option(option, chosen));
      } else if (part.isContainer() || PARTS.contains(name) || isForReaders(block, name)) {
        block(part);
      }
    }
  }

  private void row(JsonNode row) {
    if (!row.isArray()) {
      block(row);
      return;
    }
    lines.start(PLAIN);
    String separator = "";
    for (JsonNode cell : row) {
      lines.add(separator, PLAIN);
      lines.inThisLine(() -> block(cell));
      separator = " | ";
    }
  }

  private void option(JsonNode option, Set<HashCode> chosen) {
    boolean ticked = !chosen.isEmpty() && chosen.contains(keyOf(option));
    lines.start(ticked ? Lines.with(CHECK, "checked", "1") : CHECK);
    if (option instanceof ObjectNode whole && whole.has("text")) {
      lines.inThisLine(() -> block(whole.path("text")));
      // Options can be nested, so the copy must share what is below it.
      ObjectNode rest = whole.objectNode();
      rest.setAll(whole);
      block(rest.remove(List.of("text", "value")));
    } else {
      lines.inThisLine(() -> block(option));
    }
  }

  private static Set<HashCode> chosenIn(JsonNode control) {
    return CHOSEN.stream()
        .filter(control::hasNonNull)
        .map(control::path)
        .flatMap(given -> given.isArray() ? given.values().stream() : Stream.of(given))
        .map(SlackPayload::keyOf)
        .collect(toSet());
  }

  private static HashCode keyOf(JsonNode option) {
    JsonNode key = option.has("value") ? option.path("value") : option;
    return Hashing.sha256().hashUnencodedChars(key.toString());
  }

  /** Beside a text, a value is for the sender's own use. */
  private static boolean isForReaders(JsonNode block, String name) {
    return !block.path(name).isBoolean()
        && !SETTING.matcher(name).matches()
        && !(name.equals("value") && block.has("text"));
  }

  private void button(JsonNode button) {
    link(words(button, "text"), text(button, "url"));
  }

  private void link(String label, String url) {
    plain(label, PLAIN, url);
  }

  private void plain(String text, Map<String, String> style, String url) {
    if (!text.isBlank() || !url.isBlank()) {
      lines.start(PLAIN);
      lines.addLink(SlackText.unescape(text).stripTrailing(), url, style);
    }
  }
}
