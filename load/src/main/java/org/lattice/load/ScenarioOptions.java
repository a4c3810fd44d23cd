package org.lattice.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.placing.ShardAdvice;
import org.lattice.domain.shard.ShardMap;
import org.lattice.load.scenario.Conditions;
import org.lattice.load.scenario.Cuts;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Focus;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.support.BenchException;
import org.lattice.node.NodeConfig;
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

  @Option(names = "--readers", paramLabel = "X", description = "Multiply each other group's count.")
  double readers = 1;

  @Option(names = "--rate", paramLabel = "X", description = "Multiply each typing group's rate.")
  double rate = 1;

  @Option(
      names = "--read-copies",
      paramLabel = "SHARE",
      description =
          "Read every domain's history and document for only this share of the conversations, and"
              + " compare only history hashes for the rest. Default: 1.")
  double copiesRead = 1;

  @Option(
      names = "--focus",
      split = ",",
      paramLabel = "D",
      description = "Run only these domains as real servers, and the others as stand-ins.")
  List<Integer> focus = new ArrayList<>();

  @Option(
      names = "--stand-in-commit-ms",
      paramLabel = "MS",
      description = "How long a stand-in's commit takes. Default: ${DEFAULT-VALUE}.")
  double commitMs = 2;

  @Option(
      names = "--shards",
      split = ",",
      paramLabel = "D=N",
      description =
          "Split domain D into its root and N equal shards of hosted conversations."
              + " Default: as many as are advised for --node-cores, or else 0.")
  Map<Integer, Integer> shards = new TreeMap<>();

  @Option(
      names = "--homes",
      split = ",",
      paramLabel = "D=N",
      description =
          "Divide the peers of a split domain D among N shards, of which the root is one."
              + " Default: as many as are advised for --node-cores, or else 1.")
  Map<Integer, Integer> homes = new TreeMap<>();

  @Option(
      names = "--auto-split",
      description =
          "Split nothing beforehand, whatever --node-cores, and let the domains split by themselves.")
  boolean autoSplit;

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "D=N",
      description = "Give domain D this many nodes to begin with.")
  Map<Integer, Integer> nodes = new TreeMap<>();

  @Option(
      names = "--sync-ms",
      paramLabel = "MS",
      description = "Add this to every sync of a real node's logs.")
  double syncMs;

  @Option(
      names = "--sibling-ms",
      paramLabel = "MS",
      description = "Add this to the round trip between a domain's nodes.")
  double siblingMs;

  @Option(
      names = "--phases",
      paramLabel = "N",
      description = "Rehearse: play only the first N phases.")
  @Nullable Integer phases;

  @Option(
      names = "--max-seconds",
      paramLabel = "S",
      description = "Rehearse: shorten the warm-up and each phase to this. Deadlines stay.")
  @Nullable Double seconds;

  @Option(
      names = "--max-history",
      paramLabel = "N",
      description = "Rehearse: fill at most N deltas into a conversation beforehand.")
  @Nullable Integer history;

  // It shows what browsers add to a server's work. It is off because scenarios/FORMAT.md defines
  // the
  // load without it, and is for sizing a real deployment. See journal/focused-runs.md.
  @Option(
      names = "--like-browsers",
      description = "Clients also send the web app's cursors, read marks and HTTP calls.")
  boolean likeBrowsers;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description = "Independent relays. Default: one more than the scenario takes down.")
  @Nullable Integer relays;

  int relays(Scenario scenario) {
    long lost =
        scenario.phases().stream()
            .flatMap(phase -> phase.faults().stream())
            .filter(Fault.RelayDown.class::isInstance)
            .count();
    int count = relays != null ? relays : (int) lost + 1;
    if (count <= lost || count > NodeConfig.MOST_RELAYS) {
      throw new BenchException(
          "--relays must be more than the %d that the scenario takes down, and at most %d"
              .formatted(lost, NodeConfig.MOST_RELAYS));
    }
    return count;
  }

  /** For the real domains that {@code --shards} does not name. */
  void adviseShards(Scenario scenario, int coresEach) {
    if (autoSplit) {
      return;
    }
    for (int domain : scenario.domains().real()) {
      int nodes = scenario.firstNodesOf(domain);
      int advised = ShardAdvice.hostedShards(nodes, nodes * coresEach);
      if (advised > 0) {
        shards.putIfAbsent(domain, advised);
      }
      int advisedHomes = ShardAdvice.homes(shards.getOrDefault(domain, 0));
      if (advisedHomes > 1) {
        homes.putIfAbsent(domain, advisedHomes);
      }
    }
  }

  Overrides overrides() {
    if ((phases != null && phases < 1) || (seconds != null && !(seconds > 0))) {
      throw new BenchException("--phases and --max-seconds must be above 0");
    }
    if (!(commitMs >= 0) || (history != null && history < 0)) {
      throw new BenchException("--stand-in-commit-ms and --max-history must be 0 or more");
    }
    if (!(typists > 0 && rate > 0)) {
      throw new BenchException("--typists and --rate must be above 0");
    }
    if (!(copiesRead >= 0 && copiesRead <= 1)) {
      throw new BenchException("--read-copies must be from 0 to 1");
    }
    if (!(readers >= 0 && syncMs >= 0 && siblingMs >= 0)) {
      throw new BenchException("--readers, --sync-ms and --sibling-ms must be 0 or more");
    }
    if (shards.values().stream().anyMatch(count -> count < 0)) {
      throw new BenchException("--shards needs 0 or more");
    }
    if (homes.values().stream().anyMatch(count -> count < 1)) {
      throw new BenchException("--homes needs 1 or more");
    }
    if (autoSplit && !shards.isEmpty()) {
      throw new BenchException("--auto-split has no use beside --shards");
    }
    if (nodes.values().stream().anyMatch(count -> count < ShardMap.SEATS)) {
      throw new BenchException("--nodes needs three or more");
    }
    return new Overrides(
        seed,
        typists,
        readers,
        rate,
        copiesRead,
        likeBrowsers,
        focus.isEmpty() ? Focus.NONE : new Focus(List.copyOf(focus), commitMs),
        new Cuts(phases, seconds, history),
        new Conditions(shards, homes, nodes, syncMs, siblingMs));
  }
}
