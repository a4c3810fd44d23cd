package org.lattice.node.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Gives a child process the options that the {@code lattice} script would, from the same files. */
public final class JvmOptions {
  private static final List<String> INHERITED =
      List.of(
          "lattice.web", "java.library.path", "com.amazon.corretto.crypto.provider.useExternalLib");

  private static final int ROOMY_HEAP_MIB = 1024;
  private static final int LEAST_HEAP_MIB = 256;

  private JvmOptions() {}

  /**
   * What a node needs to behave as on a machine of its own with so many cores, and 4 GiB for each.
   */
  public static List<String> confinedTo(int cores) {
    return List.of("-XX:ActiveProcessorCount=" + cores, "-XX:MaxRAM=" + 4 * cores + "g");
  }

  /** What nodes need when this many share the machine, all of which each would take for its own. */
  public static List<String> sharing(int nodes) {
    List<String> options = new ArrayList<>();
    if (nodes > 1) {
      options.addAll(confinedTo(1));
    }
    if (nodes > 2 * Runtime.getRuntime().availableProcessors()) {
      // The optimising compiler takes each node some 15 CPU-seconds, which they cannot spare.
      options.add("-XX:TieredStopAtLevel=1");
    }
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapMib = (memory / 3 / nodes) >> 20;
    if (heapMib < ROOMY_HEAP_MIB) {
      String size = Math.max(LEAST_HEAP_MIB, heapMib) + "m";
      // The collector otherwise lets every heap grow to its limit.
      options.addAll(List.of("-Xms" + size, "-XX:SoftMaxHeapSize=" + size));
    }
    return options;
  }

  /** For nodes that are tried by hand: they start sooner, and stall if a load grows their heaps. */
  public static List<String> sharingLightly(int nodes) {
    List<String> options = new ArrayList<>(sharing(nodes));
    if (nodes > 1) {
      options.addAll(List.of("-Xms" + LEAST_HEAP_MIB + "m", "-XX:-AlwaysPreTouch"));
    }
    return options;
  }

  /** Where this process finds the web app and native libraries. */
  public static List<String> inherited() {
    return INHERITED.stream()
        .filter(property -> System.getProperty(property) != null)
        .map(property -> "-D" + property + "=" + System.getProperty(property))
        .toList();
  }

  /** The kind is "node" or "relay". */
  static List<String> forServer(String kind, List<String> extra) {
    List<String> options = new ArrayList<>(read("server"));
    options.addAll(read(kind));
    options.addAll(inherited());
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
