package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.lattice.load.Folders;
import org.lattice.load.fleet.Inventory;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.plan.Naming;
import org.lattice.load.worker.WorkerMain;
import org.lattice.network.config.ConfigException;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.JvmOptions;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;
import org.lattice.relay.RelayConfig;
import org.lattice.relay.RelayControl;

/** What the inventory puts on one machine, set up in its work folder but not yet started. */
final class Processes {
  final List<Node> nodes = new ArrayList<>();
  final List<Shard> shards = new ArrayList<>();
  final List<Child> workers = new ArrayList<>();

  private final Machine machine;
  private final RunFolder run;
  private final Deployment deployment;

  Processes(Machine machine) throws IOException, ConfigException {
    this.machine = machine;
    run = machine.run();
    deployment = new Deployment(machine.work());
    Files.createSymbolicLink(deployment.keys(), run.deployment().keys());
    Inventory inventory = run.inventory();
    for (int place : placesIn(inventory.nodes())) {
      int perDomain = run.scenario().domains().nodes();
      addNode(place / perDomain, place % perDomain);
    }
    for (int shard : placesIn(inventory.shards())) {
      addShard(shard);
    }
    for (int worker : placesIn(inventory.workers())) {
      addWorker(worker, Collections.frequency(inventory.workers(), machine.host()));
    }
  }

  List<Child> all() {
    return Stream.of(
            nodes.stream().map(Node::child), shards.stream().map(Shard::child), workers.stream())
        .flatMap(children -> children)
        .toList();
  }

  private void addNode(int domain, int index) throws IOException {
    Path config = copied(deployment.nodeConfig(Naming.domain(domain), index));
    var flags =
        new ArrayList<>(
            JvmOptions.sharing(Collections.frequency(run.inventory().nodes(), machine.host())));
    flags.addAll(flags(Node.name(domain, index), machine.options().nodeFlags));
    nodes.add(new Node(domain, LocalNode.of(config, flags)));
  }

  private void addShard(int index) throws IOException, ConfigException {
    String name = "shard-" + index;
    Path config = copied(deployment.shardConfig(index));
    var child = new Child(name, ManagedProcess.relay(config, flags(name, List.of())));
    RelayConfig relay = RelayConfig.read(config);
    shards.add(
        new Shard(
            child,
            () -> new RelayControl(relay.shards().addresses().get(index), relay.security())));
  }

  /** Workers that share their machine with nodes leave them half of its cores and memory. */
  private void addWorker(int index, int workersHere) throws IOException {
    int divisor = workersHere * (nodes.isEmpty() ? 1 : 2);
    String name = RunFolder.workerPart(index);
    Path file =
        new WorkerMain.Job(
                run.dir(),
                index,
                Math.max(1, Runtime.getRuntime().availableProcessors() / divisor),
                machine.out(),
                machine.options().recordDir)
            .write(Files.createDirectory(machine.work().resolve(name)));
    double memoryShare = (nodes.isEmpty() ? 0.75 : 0.5) / divisor;
    var flags = new ArrayList<>(WorkerJvm.flags(run, memoryShare));
    flags.addAll(flags(name, machine.options().workerFlags));
    workers.add(new Child(name, ManagedProcess.tool(WorkerMain.class, file, flags)));
  }

  private List<String> flags(String name, List<String> given) {
    return Stream.concat(
            Pauses.jvmFlags(machine.work(), name).stream(),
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
