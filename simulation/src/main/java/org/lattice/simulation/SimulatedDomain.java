package org.lattice.simulation;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.lattice.domain.Domain;
import org.lattice.domain.Settings;
import org.lattice.platform.simulated.SimulatedNetwork;

/** Three nodes and the network between them. */
public final class SimulatedDomain {
  public static final int NODES = 3;

  private final Federation federation;
  private final String name;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes = new ArrayList<>();

  SimulatedDomain(Federation federation, String name) {
    this.federation = federation;
    this.name = name;
    this.network = new SimulatedNetwork(federation.scheduler(), NODES);
  }

  void start() {
    List<String> urls = urls().stream().map(URI::toString).toList();
    for (int node = 0; node < NODES; node++) {
      Settings settings = federation.options().settings().apply(Settings.of(name, node, urls));
      nodes.add(new SimulatedNode(federation, this, settings));
    }
  }

  public String name() {
    return name;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public List<SimulatedNode> nodes() {
    return nodes;
  }

  /** The port stands for the node's number. */
  public List<URI> urls() {
    return IntStream.range(0, NODES)
        .mapToObj(node -> URI.create("http://" + name + ":" + node))
        .toList();
  }

  public Optional<SimulatedNode> currentLeader() {
    return nodes.stream().filter(SimulatedNode::isLeading).findFirst();
  }

  /** Runs until there is a leader. */
  public SimulatedNode leader() {
    federation.await(name + " has a leader", () -> currentLeader().isPresent());
    return currentLeader().orElseThrow();
  }

  /** Makes a call on the leader, and runs until it is answered. */
  public <T> T call(Function<Domain, CompletableFuture<T>> call) {
    CompletableFuture<T> result = call.apply(leader().domain());
    federation.await(name + " answers", result::isDone);
    return result.join();
  }
}
