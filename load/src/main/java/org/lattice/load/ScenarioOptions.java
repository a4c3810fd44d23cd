package org.lattice.load;

import org.jspecify.annotations.Nullable;
import org.lattice.load.scenario.Overrides;
import picocli.CommandLine.Option;

/** The options that change a scenario. */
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

  Overrides overrides() {
    return new Overrides(seed, typists, rate);
  }
}
