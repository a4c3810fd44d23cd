package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The OpenAPI description. Every answer that a test gets is checked against it. */
final class Description {
  static final JsonNode ROOT = read();

  private Description() {}

  /** Such as "GET /v1/tokens". */
  static List<String> operations() {
    List<String> operations = new ArrayList<>();
    ROOT.get("paths")
        .forEachEntry(
            (path, item) ->
                item.propertyNames().stream()
                    .filter(name -> !name.equals("parameters"))
                    .forEach(name -> operations.add(name.toUpperCase(Locale.ROOT) + " " + path)));
    return operations;
  }

  static void check(HttpResponse<byte[]> response) {
    String path = response.uri().getPath();
    String template =
        ROOT.get("paths").propertyNames().stream()
            .filter(known -> path.matches(known.replaceAll("\\{\\w+}", "[^/]*")))
            .findAny()
            .orElseThrow();
    String method = response.request().method().toLowerCase(Locale.ROOT);
    String status =
        response.statusCode() < 400 ? Integer.toString(response.statusCode()) : "default";
    JsonNode described =
        resolve(ROOT.get("paths").get(template).get(method).at("/responses/" + status));
    assertThat(described.isObject()).as("%s %s may answer %s", method, template, status).isTrue();
    String type = response.headers().firstValue("Content-Type").orElse("").replaceAll(";.*", "");
    assertThat(described.path("content").has(type)).isEqualTo(!type.isEmpty());
    if (type.equals("application/json")) {
      JsonNode schema = described.get("content").get(type).get("schema");
      check(Bodies.JSON.readTree(response.body()), resolve(schema), template);
    }
  }

  private static void check(JsonNode value, JsonNode schema, String where) {
    String type =
        value.isIntegralNumber() ? "integer" : value.getNodeType().name().toLowerCase(Locale.ROOT);
    assertThat(type).as(where).isEqualTo(schema.path("type").asString("undescribed"));
    if (schema.has("enum")) {
      assertThat(schema.get("enum")).as(where).contains(value);
    }
    for (JsonNode name : schema.path("required")) {
      assertThat(value.has(name.asString())).as("%s has %s", where, name).isTrue();
    }
    if (value.isArray()) {
      value.forEach(item -> check(item, resolve(schema.get("items")), where));
    }
    for (var field : value.properties()) {
      JsonNode own = schema.path("properties").path(field.getKey());
      JsonNode inner = own.isObject() ? own : schema.path("additionalProperties");
      check(field.getValue(), resolve(inner), where + "." + field.getKey());
    }
  }

  static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? ROOT.at(node.get("$ref").asString().substring(1)) : node;
  }

  private static JsonNode read() {
    try {
      return new YAMLMapper().readTree(Resources.toByteArray(UserApi.DESCRIPTION));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
