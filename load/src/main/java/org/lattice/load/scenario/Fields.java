package org.lattice.load.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.lattice.load.support.BenchException;
import tools.jackson.databind.JsonNode;

/** One JSON object, read strictly: errors name the field, and a field left unread is an error. */
final class Fields {
  private final JsonNode object;
  private final String prefix;
  private final Set<String> read = new HashSet<>();

  private Fields(JsonNode object, String prefix) {
    this.object = object;
    this.prefix = prefix;
  }

  static <T> T read(JsonNode node, String path, Function<Fields, T> reader) {
    if (!node.isObject()) {
      throw new BenchException((path.isEmpty() ? "a scenario" : path) + " must be an object");
    }
    var fields = new Fields(node, path.isEmpty() ? "" : path + ".");
    T value = reader.apply(fields);
    for (String name : node.propertyNames()) {
      fields.require(fields.read.contains(name), name, "is not a known field");
    }
    return value;
  }

  boolean has(String name) {
    return object.has(name);
  }

  JsonNode node(String name) {
    require(has(name), name, "is missing");
    read.add(name);
    return object.get(name);
  }

  <T> T object(String name, Function<Fields, T> reader) {
    return read(node(name), prefix + name, reader);
  }

  <T> List<T> list(String name, Function<Fields, T> reader) {
    JsonNode array = node(name);
    require(array.isArray(), name, "must be a list");
    var values = new ArrayList<T>();
    for (JsonNode element : array) {
      values.add(read(element, prefix + name + "[" + values.size() + "]", reader));
    }
    return List.copyOf(values);
  }

  String text(String name) {
    require(node(name).isString(), name, "must be a string");
    return node(name).stringValue();
  }

  <E extends Enum<E>> E choice(String name, Class<E> type) {
    E[] values = type.getEnumConstants();
    return values[indexIn(name, Arrays.stream(values).map(Fields::key).toList())];
  }

  static String key(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  int indexIn(String name, List<String> choices) {
    int index = choices.indexOf(text(name));
    require(index >= 0, name, "must be one of " + choices);
    return index;
  }

  /** False unless given. */
  boolean flag(String name) {
    require(!has(name) || node(name).isBoolean(), name, "must be true or false");
    return has(name) && node(name).booleanValue();
  }

  double number(String name) {
    JsonNode node = node(name);
    require(node.isNumber() && node.doubleValue() >= 0, name, "must be a number, 0 or more");
    return node.doubleValue();
  }

  double number(String name, double otherwise) {
    return has(name) ? number(name) : otherwise;
  }

  double probability(String name) {
    require(number(name) <= 1, name, "must be from 0 to 1");
    return number(name);
  }

  int integer(String name, int least) {
    JsonNode node = node(name);
    require(
        node.isInt() && node.intValue() >= least,
        name,
        "must be a whole number, " + least + " or more");
    return node.intValue();
  }

  int integer(String name, int least, int otherwise) {
    return has(name) ? integer(name, least) : otherwise;
  }

  Range range(String name, Range bounds) {
    JsonNode node = node(name);
    require(
        node.isArray() && node.size() == 2 && node.get(0).isInt() && node.get(1).isInt(),
        name,
        "must be [low, high], in whole numbers");
    return within(name, new Range(node.get(0).intValue(), node.get(1).intValue()), bounds);
  }

  Range within(String name, Range range, Range bounds) {
    require(range.low() <= range.high(), name, "must not end before it starts");
    require(
        bounds.contains(range.low()) && bounds.contains(range.high()),
        name,
        "must lie within " + bounds.low() + " to " + bounds.high());
    return range;
  }

  void require(boolean condition, String name, String complaint) {
    if (!condition) {
      throw new BenchException(prefix + name + " " + complaint);
    }
  }
}
