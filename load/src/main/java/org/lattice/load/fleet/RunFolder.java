package org.lattice.load.fleet;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.ScenarioReader;
import org.lattice.load.support.BenchException;
import org.lattice.load.support.Folders;
import org.lattice.network.config.ConfigException;
import org.lattice.node.NodeConfig;
import org.lattice.node.launch.Deployment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that the machines of a run are told: the scenario, the inventory, and every process's
 * configuration and keys. It is written once, copied to each machine, and only read from then on.
 */
public record RunFolder(Path dir, Manifest manifest, Scenario scenario) {
  private static final int FORMAT = 3;
  private static final String MANIFEST = "run.json";

  /** {@code secret} gives the accounts' tokens. {@code scenario} is the text of its file. */
  public record Manifest(
      int format,
      String id,
      String secret,
      String scenario,
      Overrides overrides,
      Inventory inventory,
      int basePort) {}

  public static RunFolder prepare(
      Path dir, String scenario, Overrides overrides, Inventory inventory, int basePort)
      throws IOException {
    var manifest =
        new Manifest(
            FORMAT,
            UUID.randomUUID().toString(),
            UUID.randomUUID().toString(),
            scenario,
            overrides,
            inventory,
            basePort);
    Files.setPosixFilePermissions(
        Folders.createEmpty(dir), PosixFilePermissions.fromString("rwx------"));
    Files.writeString(dir.resolve(MANIFEST), JsonMapper.shared().writeValueAsString(manifest));
    RunFolder run = open(dir);
    var seclusion = new Seclusion(run.scenario);
    Deployment.write(
        inventory.layout(run.scenario.domains(), basePort),
        dir,
        overrides.conditions().shards().isEmpty() ? List.of() : List.of("auto_split = false"),
        seclusion::trusts);
    seclusion.writeBlocks(run.deployment());
    return run;
  }

  public static RunFolder open(Path dir) throws IOException {
    JsonNode json = JsonMapper.shared().readTree(Files.readString(dir.resolve(MANIFEST)));
    if (json.path("format").asInt(0) != FORMAT) {
      throw new BenchException(dir + " was prepared by another version; prepare it again");
    }
    Manifest manifest = JsonMapper.shared().treeToValue(json, Manifest.class);
    return new RunFolder(
        dir.toAbsolutePath(),
        manifest,
        ScenarioReader.read(manifest.scenario(), manifest.overrides()));
  }

  public String id() {
    return manifest.id();
  }

  public Inventory inventory() {
    return manifest.inventory();
  }

  public NodeConfig nodeConfig(int domain, int node) throws IOException {
    try {
      return NodeConfig.read(deployment().nodeConfig(Naming.domain(domain), node));
    } catch (ConfigException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public Deployment deployment() {
    return new Deployment(dir);
  }

  public InetSocketAddress board() {
    return inventory().board(manifest.basePort());
  }

  /** The names of the run's parts, which also name the files that they leave. */
  public Set<String> parts() {
    var parts = new TreeSet<String>();
    inventory().machines().forEach(host -> parts.add(machinePart(host)));
    for (int worker = 0; worker < inventory().workers().size(); worker++) {
      parts.add(workerPart(worker));
    }
    return parts;
  }

  public static String machinePart(String host) {
    return "machine-" + host;
  }

  public static String workerPart(int worker) {
    return "worker-" + worker;
  }
}
