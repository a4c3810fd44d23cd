package org.lattice.node.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.NodeData;
import org.lattice.node.admin.Placement;

/** A whole federation on this machine, each node and relay shard in its own process. */
public final class LocalFederation implements AutoCloseable {
  private final List<LocalDomain> domains = new ArrayList<>();
  private final List<ManagedProcess> relay = new ArrayList<>();

  /**
   * What to start, with one relay shard, on free ports.
   *
   * @param dir holds configuration, keys, logs and data; what an earlier run left is used again
   */
  public record Options(Path dir, List<String> domains, int nodes, boolean faultInjection) {
    public static Options of(Path dir, List<String> domains) {
      return new Options(dir, domains, 3, false);
    }

    public Options withNodes(int count) {
      return new Options(dir, domains, count, faultInjection);
    }

    public Options withFaultInjection() {
      return new Options(dir, domains, nodes, true);
    }
  }

  private LocalFederation(Layout layout, Deployment deployment) throws IOException {
    for (int shard = 0; shard < layout.shards().size(); shard++) {
      relay.add(ManagedProcess.relay(deployment.shardConfig(shard), List.of()));
    }
    List<String> sharing =
        JvmOptions.sharingLightly(
            layout.domains().stream().mapToInt(domain -> domain.nodes().size()).sum());
    for (Layout.Domain domain : layout.domains()) {
      List<LocalNode> nodes = new ArrayList<>();
      for (int node = 0; node < domain.nodes().size(); node++) {
        nodes.add(LocalNode.of(deployment.nodeConfig(domain.name(), node), sharing));
      }
      domains.add(new LocalDomain(domain.name(), List.copyOf(nodes)));
    }
  }

  /** Returns once every node serves clients and has reached every relay. */
  public static LocalFederation start(Options options) throws IOException, InterruptedException {
    Layout layout = Layout.loopback(options.domains(), options.nodes(), 1, 0);
    return start(options.faultInjection() ? layout.withFaultInjection() : layout, options.dir());
  }

  public static LocalFederation start(Layout layout, Path dir)
      throws IOException, InterruptedException {
    return start(layout, Deployment.write(layout, dir));
  }

  public static LocalFederation start(Layout layout, Deployment deployment)
      throws IOException, InterruptedException {
    LocalFederation federation = new LocalFederation(layout, deployment);
    try {
      for (ManagedProcess process : federation.processes()) {
        process.start();
      }
      for (LocalDomain domain : federation.domains) {
        federation.awaitNodes(domain);
      }
      return federation;
    } catch (IOException | InterruptedException | RuntimeException e) {
      federation.close();
      throw e;
    }
  }

  /** Adds those that are new. An earlier run may have added them, or drained any. */
  private void awaitNodes(LocalDomain domain) throws IOException, InterruptedException {
    if (domain.nodes().stream().allMatch(node -> NodeData.lastMap(node.config()).isEmpty())) {
      domain.nodes().getFirst().found(processes());
    }
    List<LocalNode> serving = new ArrayList<>();
    for (LocalNode node : domain.nodes()) {
      if (node.index() >= ShardMap.SEATS
          && node.awaitAnswer(node.admin()::placement).version() == 0) {
        LocalNode first = serving.getFirst();
        var _ = first.awaitAnswer(() -> first.admin().addNode(Placement.NewNode.of(node.config())));
      }
      if (node.awaitReadyOrRemoved(processes())) {
        node.awaitRelay(processes());
        serving.add(node);
      }
    }
  }

  public List<LocalDomain> domains() {
    return List.copyOf(domains);
  }

  public LocalDomain domain(String name) {
    return domains.stream().filter(domain -> domain.name().equals(name)).findAny().orElseThrow();
  }

  public List<LocalNode> nodes() {
    return domains.stream().flatMap(domain -> domain.nodes().stream()).toList();
  }

  public List<ManagedProcess> relay() {
    return List.copyOf(relay);
  }

  public List<ManagedProcess> processes() {
    return Stream.concat(relay.stream(), nodes().stream().map(LocalNode::process)).toList();
  }

  /** Kills every process. Whatever was acknowledged is on disk already. */
  @Override
  public void close() {
    processes().forEach(ManagedProcess::sendKill);
    processes().forEach(ManagedProcess::kill);
  }
}
