package org.lattice.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lattice.load.fleet.Inventory;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.ScenarioReader;
import org.lattice.network.config.ConfigFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "prepare",
    description = "Writes the configuration and keys for a run across machines.")
final class PrepareCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ScenarioOptions scenarioOptions;

  @Parameters(index = "0", paramLabel = "SCENARIO.json")
  Path scenarioFile;

  @Parameters(
      index = "1",
      paramLabel = "INVENTORY",
      description = "Lines of: node|stand-ins|relay|load HOST [COUNT].")
  Path inventoryFile;

  @Parameters(index = "2", paramLabel = "RUN", description = "A new folder, for every machine.")
  Path dir;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: ${DEFAULT-VALUE}.")
  int basePort = 7000;

  @Override
  public Integer call() throws IOException {
    String text = ConfigFile.readText(scenarioFile);
    var plan = new Plan(ScenarioReader.read(text, scenarioOptions.overrides()));
    var inventory =
        Inventory.parse(
            Files.readAllLines(inventoryFile),
            plan.scenario().domains(),
            scenarioOptions.relays(plan.scenario()));
    RunFolder.prepare(dir, text, scenarioOptions.overrides(), inventory, basePort);
    spec.commandLine()
        .getOut()
        .printf(
            "Prepared %d machines, on ports %d to %d. A worker will hold %d clients on average.%n",
            inventory.machines().size(),
            basePort,
            basePort + inventory.portCount(plan.scenario().domains()) - 1,
            Math.ceilDiv(plan.clients().size(), inventory.workers().size()));
    return 0;
  }
}
