package org.lattice.network.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Figures in Prometheus's text format. A name that ends in {@code _total} is a counter. */
public final class MetricsPage {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4";

  private final StringBuilder text = new StringBuilder();

  public void add(String name, String help, Number value) {
    describe(name, help);
    text.append(name).append(' ').append(value).append('\n');
  }

  public void add(String name, String help, boolean value) {
    add(name, help, value ? 1 : 0);
  }

  /** The label's values must have no quote, backslash or line break. */
  public void add(String name, String help, String label, Map<String, ? extends Number> values) {
    describe(name, help);
    values.forEach(
        (key, value) -> text.append("%s{%s=\"%s\"} %s\n".formatted(name, label, key, value)));
  }

  /** For several figures of the same items, each of which gives the label one value. */
  public <T> Labelled<T> by(String label, List<T> items, Function<T, String> key) {
    return (name, help, value) -> {
      Map<String, Number> values = new LinkedHashMap<>();
      items.forEach(item -> values.put(key.apply(item), value.apply(item)));
      add(name, help, label, values);
    };
  }

  /** Adds a figure with one line for each item. */
  public interface Labelled<T> {
    void add(String name, String help, Function<T, Number> value);
  }

  /** Whole lines that are in this format already. */
  public void addFormatted(String lines) {
    text.append(lines);
  }

  public byte[] toBytes() {
    return text.toString().getBytes(UTF_8);
  }

  private void describe(String name, String help) {
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(name.endsWith("_total") ? " counter\n" : " gauge\n");
  }
}
