package org.lattice.load.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.replay.Script.Patch;
import tools.jackson.databind.JsonNode;

/** A JSON value that knows where it stands in its file, so that errors can say. */
record Field(JsonNode json, String path) {
  boolean has(String key) {
    return json.has(key);
  }

  Field get(String key) throws IOException {
    if (!json.has(key)) {
      throw error("\"" + key + "\" is missing");
    }
    return new Field(json.get(key), path + ", " + key);
  }

  List<Field> list() throws IOException {
    if (!json.isArray()) {
      throw error("expected a list");
    }
    List<Field> items = new ArrayList<>(json.size());
    for (JsonNode item : json) {
      items.add(new Field(item, path + "[" + items.size() + "]"));
    }
    return items;
  }

  int count() throws IOException {
    if (!json.canConvertToInt() || !json.canConvertToExactIntegral() || json.intValue() < 0) {
      throw error("expected a whole number, 0 or more");
    }
    return json.intValue();
  }

  String text() throws IOException {
    if (!json.isString()) {
      throw error("expected a string");
    }
    if (!UTF_8.newEncoder().canEncode(json.stringValue())) {
      throw error("the text holds half a surrogate pair");
    }
    return json.stringValue();
  }

  /** In the file's own units. */
  Patch patch() throws IOException {
    List<Field> parts = list();
    if (parts.size() != 3) {
      throw error("expected [position, count to delete, text to insert]");
    }
    return new Patch(parts.get(0).count(), parts.get(1).count(), parts.get(2).text());
  }

  /** Fails if this field's patch runs past a text of the given length. */
  void checkFits(Patch patch, long length) throws IOException {
    long end = (long) patch.position() + patch.deleted();
    if (end > length) {
      throw error("it reaches position " + end + " of a text of length " + length);
    }
  }

  IOException error(String cause) {
    return new IOException(path + ": " + cause);
  }
}
