package org.lattice.node.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Gives a child process the options that the {@code lattice} script would, from the same files. */
final class JvmOptions {
  private static final List<String> INHERITED = List.of("lattice.web", "java.library.path");

  private JvmOptions() {}

  /** The kind is "node" or "relay". */
  static List<String> forServer(String kind, List<String> extra) {
    List<String> options = new ArrayList<>(read("server"));
    options.addAll(read(kind));
    for (String property : INHERITED) {
      if (System.getProperty(property) != null) {
        options.add("-D" + property + "=" + System.getProperty(property));
      }
    }
    options.addAll(extra);
    options.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("LATTICE_JAVA_OPTS", "")));
    return options;
  }

  private static List<String> read(String name) {
    try {
      return Resources.readLines(Resources.getResource(JvmOptions.class, name + ".options"), UTF_8)
          .stream()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
