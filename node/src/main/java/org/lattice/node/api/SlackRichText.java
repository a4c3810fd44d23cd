package org.lattice.node.api;

import static org.lattice.node.api.SlackJson.objects;
import static org.lattice.node.api.SlackJson.text;
import static org.lattice.node.api.SlackJson.words;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** The parts of Slack's {@code rich_text} block. An element reads as its markup would. */
final class SlackRichText {
  private static final int MOST_INDENT = 8;
  private static final List<String> STYLES =
      List.of("bold", "italic", "underline", "strike", "code");

  private final Lines lines;
  private final SlackText markup;

  SlackRichText(Lines lines) {
    this.lines = lines;
    this.markup = new SlackText(lines);
  }

  void section(JsonNode section, String kind) {
    Map<String, String> marker = Lines.marker(kind, 0);
    lines.start(marker);
    element(section, marker);
  }

  void list(JsonNode list) {
    int indent = Math.clamp(list.path("indent").asInt(0), 0, MOST_INDENT);
    long number = Math.max(0, list.path("offset").asInt(0));
    for (JsonNode item : objects(list, "elements")) {
      if (text(list, "style").equals("ordered")) {
        lines.startNumbered(indent, ++number);
      } else {
        lines.start(Lines.marker("bullet", indent));
      }
      element(item, Lines.marker("", indent + 1));
    }
  }

  private void element(JsonNode element, Map<String, String> afterBreak) {
    Map<String, String> style = new TreeMap<>();
    for (String name : STYLES) {
      if (element.path("style").path(name).asBoolean(false)) {
        style.put(name, "1");
      }
    }
    switch (text(element, "type")) {
      case "broadcast" -> markup.reference("!everyone", "", style);
      case "user" -> markup.reference("@" + text(element, "user_id"), "", style);
      case "channel" -> markup.reference("#" + text(element, "channel_id"), "", style);
      case "usergroup" -> markup.reference("!subteam^" + text(element, "usergroup_id"), "", style);
      case "team" -> markup.reference("!team^" + text(element, "team_id"), "", style);
      case "emoji" -> lines.add(":" + text(element, "name") + ":", style, afterBreak);
      case "color" -> lines.add(text(element, "value"), style, afterBreak);
      case "date" -> {
        String date =
            SlackDate.shown(
                text(element, "timestamp"), text(element, "format"), text(element, "fallback"));
        lines.addLink(date, text(element, "url"), style, afterBreak);
      }
      default -> {
        lines.addLink(words(element, "text"), text(element, "url"), style, afterBreak);
        objects(element, "elements").forEach(inner -> element(inner, afterBreak));
      }
    }
  }
}
