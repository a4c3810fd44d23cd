package org.lattice.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.lattice.load.scenario.Conditions;
import org.lattice.load.scenario.Cuts;
import org.lattice.load.scenario.Focus;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.ScenarioReader;

/** Scenarios for tests. */
public final class Scenarios {
  public static final Path FOLDER = Path.of("..", "scenarios");

  /** One conversation on three domains, with a typist on domain 1 and a reader on domain 2. */
  public static final String SMALL =
      """
      {"about": "", "seed": 1, "warmup_s": 1, "settle_s": 5,
       "domains": {"count": 3, "nodes": 3, "accounts": 30, "skew": 0},
       "relay": {"delay_ms": [30, 40], "jitter_ms": 0, "loss": 0, "duplicate": 0, "mbit_s": 10},
       "conversations": [{"name": "pad", "count": 1, "servers": [3, 3], "host": 0}],
       "clients": [
         {"name": "typist", "count": 1, "in": "pad", "domains": [1, 1], "rate": 2, "shared": true},
         {"name": "reader", "count": 1, "in": "pad", "domains": [2, 2]}],
       "phases": [
         {"name": "calm", "seconds": 4},
         {"name": "away", "seconds": 2, "faults": [{"do": "link_down", "domain": "host:pad"}]},
         {"name": "back", "seconds": 2, "faults": [{"do": "heal", "domain": 0}]}]}
      """;

  private Scenarios() {}

  public static Scenario parse(String json) {
    return ScenarioReader.read(json, Overrides.NONE);
  }

  public static Scenario given(String name) {
    try {
      return parse(Files.readString(FOLDER.resolve(name + ".json")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Scenario focused(String json, Integer... real) {
    return ScenarioReader.read(
        json,
        new Overrides(
            null, 1, 1, 1, 1, false, new Focus(List.of(real), 1), Cuts.NONE, Conditions.PLAIN));
  }
}
