package org.lattice.node.api;

import java.util.List;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Reads a hook's JSON as scripts write it. A field that cannot be read is refused, not skipped. */
final class SlackJson {
  private static final int MOST_ZEROS = 30;
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
          .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private SlackJson() {}

  static JsonNode read(String json, String what) {
    try {
      return READER.readTree(json.replaceFirst("^\uFEFF", ""));
    } catch (JacksonException e) {
      throw HttpException.badRequest(what + " is not JSON: " + e.getOriginalMessage());
    }
  }

  /** Empty if it is left out. */
  static String text(JsonNode owner, String field) {
    JsonNode value = owner.path(field);
    if (value.isContainer()) {
      throw malformed(field);
    }
    return text(value);
  }

  static String text(JsonNode value) {
    if (value.isBigDecimal() && Math.abs((long) value.decimalValue().scale()) <= MOST_ZEROS) {
      return value.decimalValue().toPlainString();
    }
    return value.isNull() ? "" : value.asString("");
  }

  /** Those of a text object, or of a string in its place. */
  static String words(JsonNode owner, String field) {
    return owner.path(field).isObject() ? text(owner.path(field), "text") : text(owner, field);
  }

  /** A list of objects. It may be given as its one object, or as JSON in a string. */
  static List<JsonNode> objects(JsonNode owner, String field) {
    JsonNode given = owner.path(field);
    JsonNode value = given.isString() ? read(given.asString(), "The field " + field) : given;
    List<JsonNode> all = value.isArray() ? List.copyOf(value.values()) : List.of(value);
    if (!all.stream().allMatch(one -> one.isObject() || one.isNull() || one.isMissingNode())) {
      throw malformed(field);
    }
    return all.stream().filter(JsonNode::isObject).toList();
  }

  static HttpException malformed(String field) {
    return HttpException.badRequest("The field " + field + " is malformed.");
  }
}
