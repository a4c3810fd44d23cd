package org.lattice.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.setup.Settings;
import org.lattice.load.fleet.Inventory;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.machine.Machine;
import org.lattice.load.machine.MachineOptions;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Plan;
import org.lattice.load.report.Merge;
import org.lattice.load.report.Report;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.ScenarioReader;
import org.lattice.load.support.Folders;
import org.lattice.load.worker.Filling;
import org.lattice.network.Ports;
import org.lattice.network.config.ConfigFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lattice bench}: the three subcommands in turn, with this machine as the inventory. */
@Command(
    name = "bench",
    description = "Plays a scenario on a federation of its own, and checks every promise.",
    synopsisSubcommandLabel = "[COMMAND]",
    subcommands = {PrepareCommand.class, MachineCommand.class, MergeCommand.class})
public final class BenchCommand implements Callable<Integer> {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int DOMAINS_PER_SHARD = 16;

  /** Stand-ins send only what the real domains see, which few shards can carry. */
  private static final int MOST_FOCUSED_SHARDS = 2;

  /** A stand-in's own files, and its fillers' and the workers' connections. */
  private static final int FILES_PER_STAND_IN = Filling.AT_ONCE + 64;

  /** What a worker keeps open besides its clients' sockets. */
  private static final int SPARE_FILES = 800;

  @Spec CommandSpec spec;
  @Mixin ScenarioOptions scenarioOptions;
  @Mixin MachineOptions machineOptions;
  @Mixin ReportOptions reportOptions;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO.json",
      description = "See scenarios/FORMAT.md.")
  @Nullable Path scenarioFile;

  @Option(
      names = "--logs",
      paramLabel = "DIR",
      description = "Keep the processes' logs here. Otherwise they are kept only on failure.")
  @Nullable Path logsDir;

  @Option(
      names = "--relay-shards",
      paramLabel = "N",
      description =
          "Of each relay. Default: one for every "
              + DOMAINS_PER_SHARD
              + " domains, and at most "
              + MOST_FOCUSED_SHARDS
              + " with --focus.")
  int shards;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (scenarioFile == null) {
      throw new ParameterException(spec.commandLine(), "Name a scenario file");
    }
    String text = ConfigFile.readText(scenarioFile);
    Scenario scenario = ScenarioReader.read(text, scenarioOptions.overrides());
    int nodeCores = spec.findOption("--node-cores").getValue();
    if (nodeCores > 0) {
      scenarioOptions.adviseShards(scenario, nodeCores);
    }
    Inventory inventory = inventoryFor(new Plan(scenario));
    reportOptions.check();
    try (var _ = new StopOnSignal()) {
      return play(text, inventory, Ports.freeRange(inventory.portCount(scenario.domains())));
    }
  }

  private int play(String scenario, Inventory inventory, int basePort)
      throws IOException, InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    Path scratch = Files.createTempDirectory("lattice-bench-");
    Path logs = logsDir != null ? logsDir.toAbsolutePath() : Path.of(scratch + "-logs");
    boolean keepLogs = true;
    Report report;
    try {

      RunFolder run =
          RunFolder.prepare(
              scratch.resolve("run"), scenario, scenarioOptions.overrides(), inventory, basePort);
      new Machine(run, LOOPBACK, scratch.resolve("work"), logs, machineOptions).play(err::println);
      report = Merge.of(run, List.of(logs));
      keepLogs = !report.passed() || logsDir != null || machineOptions.profiles();
    } finally {
      Folders.delete(scratch);
      if (!keepLogs) {
        Folders.delete(logs);
      } else if (Files.exists(logs)) {
        err.println("the logs are in " + logs);
      }
    }
    return reportOptions.publish(report, spec.commandLine().getOut());
  }

  /** The second sockets that crowded nodes ask for. */
  private static long standbys(Plan plan) {
    long quick = Settings.of("", 0, List.of()).quickClients();
    return plan.clients().stream()
        .collect(groupingBy(ClientPlan::domain, counting()))
        .values()
        .stream()
        .mapToLong(clients -> Math.max(0, clients - quick))
        .sum();
  }

  /** As few processes as the limit on a process's open files allows. */
  private Inventory inventoryFor(Plan plan) {
    Scenario.Domains domains = plan.scenario().domains();
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long room = Math.max(100, system.getMaxFileDescriptorCount() - SPARE_FILES);
    long sockets =
        plan.clients().size()
            + standbys(plan)
            + (scenarioOptions.likeBrowsers
                ? plan.clients().stream().filter(plan::isMeasured).count()
                : 0)
            + (long) domains.count() * Filling.AT_ONCE
            + 8L * (domains.ofNodes().size() + domains.standIns().size());
    long standInFiles =
        plan.clients().stream().filter(client -> !plan.isMeasured(client)).count()
            + (long) domains.standIns().size() * FILES_PER_STAND_IN;
    int mostShards = domains.standIns().isEmpty() ? Integer.MAX_VALUE : MOST_FOCUSED_SHARDS;
    return Inventory.onOneMachine(
        LOOPBACK,
        domains.ofNodes().size(),
        (int) Math.min(domains.standIns().size(), Math.ceilDiv(standInFiles, room)),
        shards > 0
            ? shards
            : Math.min(mostShards, Math.ceilDiv(domains.count(), DOMAINS_PER_SHARD)),
        scenarioOptions.relays(plan.scenario()),
        (int) Math.ceilDiv(sockets, room));
  }
}
