package org.lattice.load.machine;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run that each machine takes for itself. */
public final class MachineOptions {
  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Keep what every client sent and received, and the final histories.")
  @Nullable Path recordDir;

  @Option(
      names = "--profile",
      paramLabel = "REGEX",
      description =
          "Make flight recordings, from warm-up to the last phase, of the processes whose names"
              + " (d0-node1, stand-ins-0, shard-0, worker-0) hold a match."
              + " They are kept with the logs.")
  @Nullable Pattern profile;

  @Option(
      names = "--node-jvm",
      paramLabel = "FLAG",
      description = "A further JVM flag for nodes, in which {name} stands for each one's name.")
  List<String> nodeFlags = new ArrayList<>();

  @Option(names = "--worker-jvm", paramLabel = "FLAG", description = "The same for load workers.")
  List<String> workerFlags = new ArrayList<>();

  @Option(names = "--stand-in-jvm", paramLabel = "FLAG", description = "The same for stand-ins.")
  List<String> standInFlags = new ArrayList<>();

  @Option(
      names = "--node-cores",
      paramLabel = "N",
      description = "Pin each real node to N cores of its own, and all else to the rest.")
  int nodeCores;

  @Option(
      names = "--upgrade-from",
      paramLabel = "LAUNCHER",
      description =
          "An earlier release's bin/lattice. Domains that the scenario upgrades begin with it.")
  @Nullable Path earlierRelease;

  @Option(
      names = "--pages",
      paramLabel = "N",
      description =
          "Also run N pairs of Chromium pages here, and time each key until the other page draws it.")
  int pages;

  @Option(
      names = "--trace-one-in",
      paramLabel = "N",
      description =
          "Follow one delta in N through every process, or none for 0. Give every machine the same."
              + " Default: about 40,000 in the run.")
  @Nullable Integer traceOneIn;

  public boolean profiles() {
    return profile != null;
  }
}
