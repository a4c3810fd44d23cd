package org.lattice.load.machine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.load.fleet.Inventory;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.plan.Naming;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Conditions;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.standin.StandInMain;
import org.lattice.load.standin.Workloads;
import org.lattice.load.support.Folders;
import org.lattice.load.worker.WorkerMain;
import org.lattice.network.Addresses;
import org.lattice.network.Ports;
import org.lattice.network.config.ConfigException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.JvmOptions;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;
import org.lattice.platform.local.TraceFile;
import org.lattice.platform.meter.Sampling;
import org.lattice.relay.RelayConfig;
import org.lattice.relay.RelayControl;

/** What the inventory puts on one machine, set up in its work folder but not yet started. */
final class Processes {
  /** Past this, one thread of a stand-in would set the latencies. */
  private static final int BUSY_ACTIONS_PER_SECOND = 4000;

  private static final int BUSY_STAND_IN_CORES = 3;

  final List<Node> nodes = new ArrayList<>();
  final List<StandIns> standIns = new ArrayList<>();
  final List<Shard> shards = new ArrayList<>();
  final List<Child> workers = new ArrayList<>();
  final List<SiblingDelay> delays = new ArrayList<>();

  private final Machine machine;
  private final RunFolder run;
  private final Deployment deployment;

  Processes(Machine machine) throws IOException, ConfigException {
    this.machine = machine;
    run = machine.run();
    deployment = new Deployment(machine.work());
    Files.createSymbolicLink(deployment.keys(), run.deployment().keys());
    Inventory inventory = run.inventory();
    List<Integer> owners = run.scenario().domains().ofNodes();
    for (int place : placesIn(inventory.nodes())) {
      addNode(owners.get(place), place - owners.indexOf(owners.get(place)));
    }
    Supplier<Plan> plan = Suppliers.memoize(() -> new Plan(run.scenario()));
    for (int process : placesIn(inventory.standIns())) {
      addStandIns(process, plan.get());
    }
    for (int shard : placesIn(inventory.shards())) {
      addShard(shard);
    }
    for (int worker : placesIn(inventory.workers())) {
      addWorker(worker, plan.get(), Collections.frequency(inventory.workers(), machine.host()));
    }
    if (machine.options().nodeCores > 0) {
      List<Child> pinned = nodes.stream().map(Node::child).toList();
      Cores.pin(
          pinned,
          machine.options().nodeCores,
          all().stream().filter(child -> !pinned.contains(child)).toList());
    }
  }

  List<Child> all() {
    return Stream.of(
            nodes.stream().map(Node::child),
            standIns.stream().map(StandIns::child),
            shards.stream().map(Shard::child),
            workers.stream())
        .flatMap(children -> children)
        .toList();
  }

  private void addNode(int domain, int index) throws IOException, ConfigException {
    Path config = copied(deployment.nodeConfig(Naming.domain(domain), index));
    int cores = machine.options().nodeCores;
    var flags =
        new ArrayList<>(
            cores > 0
                ? JvmOptions.confinedTo(cores)
                : JvmOptions.sharing(
                    Collections.frequency(run.inventory().nodes(), machine.host())));
    flags.addAll(flags(Node.name(domain, index), machine.options().nodeFlags));
    Conditions conditions = run.manifest().overrides().conditions();
    if (conditions.siblingMs() > 0) {
      addDelay(config, conditions.siblingDelay());
    }
    ManagedProcess process =
        conditions.syncMs() > 0
            ? SlowDiskMain.process(config, flags, conditions.syncDelay())
            : ManagedProcess.node(config, flags);
    nodes.add(new Node(domain, LocalNode.of(process)));
  }

  /** The node listens for its siblings somewhere else, and the delay takes its place. */
  private void addDelay(Path config, Duration roundTrip) throws IOException, ConfigException {
    InetSocketAddress moved = Ports.free(1).getFirst();
    delays.add(new SiblingDelay(NodeConfig.read(config).listening().siblings(), moved, roundTrip));
    Files.writeString(
        config,
        "%n[listen]%nsiblings = \"%s\"%n".formatted(Addresses.format(moved)),
        StandardOpenOption.APPEND);
  }

  private void addStandIns(int index, Plan plan) throws IOException, ConfigException {
    String name = "stand-ins-" + index;
    Scenario.Domains domains = run.scenario().domains();
    var configs = new ArrayList<StandInMain.StandIn>();
    var admins = new ArrayList<AdminClient>();
    double[] workloads = Workloads.of(plan);
    List<Integer> own = run.inventory().standInsOf(index, domains);
    for (int domain : own) {
      Path config = copied(deployment.nodeConfig(Naming.domain(domain), 0));
      int cores = isBusy(domain) ? BUSY_STAND_IN_CORES : 1;
      configs.add(new StandInMain.StandIn(config, cores, workloads[domain]));
      admins.add(AdminClient.of(NodeConfig.read(config), 0));
    }
    Path file =
        new StandInMain.Job(configs, domains.focus().commitMs())
            .write(Files.createDirectory(machine.work().resolve(name)));
    var flags =
        new ArrayList<>(
            ToolJvm.forStandIns(run, plan, own, memoryShare(run.inventory().standIns())));
    flags.addAll(flags(name, machine.options().standInFlags));
    standIns.add(
        new StandIns(new Child(name, ManagedProcess.tool(StandInMain.class, file, flags)), admins));
  }

  private boolean isBusy(int domain) {
    Scenario.Domains domains = run.scenario().domains();
    double all = IntStream.range(0, domains.count()).mapToDouble(domains::weight).sum();
    return run.scenario().actionsPerSecond() * domains.weight(domain) / all
        > BUSY_ACTIONS_PER_SECOND;
  }

  /** The share of memory for one of a kind of process. Beside nodes, each kind gets a quarter. */
  private double memoryShare(List<String> hosts) {
    return (isShared() ? 0.25 : 0.75) / Collections.frequency(hosts, machine.host());
  }

  private boolean isShared() {
    Inventory inventory = run.inventory();
    return !nodes.isEmpty()
        || (inventory.standIns().contains(machine.host())
            && inventory.workers().contains(machine.host()));
  }

  private void addShard(int index) throws IOException, ConfigException {
    String name = "shard-" + index;
    Path config = copied(deployment.shardConfig(index));
    var child = new Child(name, ManagedProcess.relay(config, flags(name, List.of())));
    RelayConfig relay = RelayConfig.read(config);
    int each = run.inventory().shardsEach();
    shards.add(
        new Shard(
            index / each,
            child,
            () ->
                new RelayControl(relay.shards().addresses().get(index % each), relay.security())));
  }

  /** Workers that share their machine with nodes leave them half of its cores. */
  private void addWorker(int index, Plan plan, int workersHere) throws IOException {
    int divisor = workersHere * (isShared() ? 2 : 1);
    String name = RunFolder.workerPart(index);
    Path file =
        new WorkerMain.Job(
                run.dir(),
                index,
                Math.max(1, Runtime.getRuntime().availableProcessors() / divisor),
                machine.out(),
                machine.options().recordDir)
            .write(Files.createDirectory(machine.work().resolve(name)));

    var flags =
        new ArrayList<>(ToolJvm.forWorker(run, plan, memoryShare(run.inventory().workers())));
    flags.addAll(flags(name, machine.options().workerFlags));
    workers.add(new Child(name, ManagedProcess.tool(WorkerMain.class, file, flags)));
  }

  private List<String> flags(String name, List<String> given) {
    Integer oneIn = machine.options().traceOneIn;
    Sampling sampling = oneIn == null ? Marks.samplingFor(run.scenario()) : new Sampling(oneIn);
    return Streams.concat(
            Pauses.jvmFlags(machine.work(), name).stream(),
            TraceFile.jvmFlags(machine.work(), name, sampling).stream(),
            given.stream().map(flag -> flag.replace("{name}", name)))
        .toList();
  }

  /** Processes write beside their configuration, so each runs from a copy of its folder. */
  private Path copied(Path config) throws IOException {
    Path folder = config.resolveSibling("");
    if (!Files.exists(folder)) {
      Folders.copy(run.dir().resolve(machine.work().relativize(folder)), folder);
    }
    return config;
  }

  private List<Integer> placesIn(List<String> hosts) {
    var places = new ArrayList<Integer>();
    for (int i = 0; i < hosts.size(); i++) {
      if (hosts.get(i).equals(machine.host())) {
        places.add(i);
      }
    }
    return places;
  }
}
