package org.lattice.load;

import org.jspecify.annotations.Nullable;
import org.lattice.load.scenario.Overrides;
import picocli.CommandLine.Option;

/** The options that change a run. */
final class ScenarioOptions {
  @Option(names = "--seed", paramLabel = "N", description = "Use this seed instead.")
  @Nullable Long seed;

  @Option(
      names = "--typists",
      paramLabel = "X",
      description = "Multiply each typing group's count.")
  double typists = 1;

  @Option(names = "--rate", paramLabel = "X", description = "Multiply each typing group's rate.")
  double rate = 1;

  @Option(
      names = "--read-copies",
      paramLabel = "SHARE",
      description =
          "Read every domain's history and document for only this share of the conversations, and"
              + " compare only history hashes for the rest. Default: 1.")
  double copiesRead = 1;

  Overrides overrides() {
    if (!(typists > 0 && rate > 0)) {
      throw new BenchException("--typists and --rate must be above 0");
    }
    if (!(copiesRead >= 0 && copiesRead <= 1)) {
      throw new BenchException("--read-copies must be from 0 to 1");
    }
    return new Overrides(seed, typists, rate, copiesRead);
  }
}
