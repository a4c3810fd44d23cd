package org.lattice.load.fleet;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.lattice.load.BenchException;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Scenario;
import org.lattice.node.launch.Layout;

/**
 * The machine of each node, relay shard and worker, in order. Ports count up from a base and differ
 * across the whole run, so a rehearsal can put every machine on one.
 *
 * @param unsupervised machines whose nodes someone else starts, so that the run outlives them
 */
public record Inventory(
    List<String> nodes, List<String> shards, List<String> workers, List<String> unsupervised) {
  private static final Splitter WORDS = Splitter.on(Pattern.compile("\\s+")).omitEmptyStrings();

  /** Reads lines of {@code ROLE HOST [COUNT]}. */
  public static Inventory parse(List<String> lines, Scenario.Domains domains) {
    var inventory =
        new Inventory(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Map<String, List<String>> roles =
        Map.of(
            "node",
            inventory.nodes,
            "relay",
            inventory.shards,
            "load",
            inventory.workers,
            "unsupervised",
            inventory.unsupervised);
    for (int i = 0; i < lines.size(); i++) {
      List<String> words = WORDS.splitToList(lines.get(i).replaceFirst("#.*", ""));
      if (words.isEmpty()) {
        continue;
      }
      List<String> hosts = roles.get(words.getFirst());
      Integer count = Ints.tryParse(words.size() == 3 ? words.get(2) : "1");
      if (hosts == null || words.size() < 2 || words.size() > 3 || count == null || count < 1) {
        throw new BenchException(
            "inventory line " + (i + 1) + " must be: node|relay|load|unsupervised HOST [COUNT]");
      }
      hosts.addAll(Collections.nCopies(count, words.get(1)));
    }
    int needed = domains.count() * domains.nodes();
    if (inventory.nodes.size() != needed) {
      throw new BenchException(
          "the scenario has " + needed + " nodes, but the inventory " + inventory.nodes.size());
    }
    if (inventory.shards.isEmpty() || inventory.workers.isEmpty()) {
      throw new BenchException("the inventory needs a relay line and a load line");
    }
    return inventory;
  }

  public static Inventory onOneMachine(String host, int nodes, int shards, int workers) {
    return new Inventory(
        Collections.nCopies(nodes, host),
        Collections.nCopies(shards, host),
        Collections.nCopies(workers, host),
        List.of());
  }

  /** Those that have a supervisor. */
  public Set<String> machines() {
    var machines = new LinkedHashSet<>(nodes);
    machines.removeAll(unsupervised);
    machines.addAll(shards);
    machines.addAll(workers);
    return machines;
  }

  public int portCount() {
    return 1 + 2 * nodes.size() + shards.size();
  }

  /** The board is on the first worker's machine. */
  InetSocketAddress board(int basePort) {
    return InetSocketAddress.createUnresolved(workers.getFirst(), basePort);
  }

  Layout layout(int nodesPerDomain, int basePort) {
    int firstShardPort = basePort + 1 + 2 * nodes.size();
    List<List<Layout.Node>> domains =
        Lists.partition(
            IntStream.range(0, nodes.size())
                .mapToObj(
                    i -> new Layout.Node(nodes.get(i), basePort + 1 + 2 * i, basePort + 2 + 2 * i))
                .toList(),
            nodesPerDomain);
    return new Layout(
        IntStream.range(0, domains.size())
            .mapToObj(d -> new Layout.Domain(Naming.domain(d), domains.get(d)))
            .toList(),
        IntStream.range(0, shards.size())
            .mapToObj(i -> new Layout.Shard(shards.get(i), firstShardPort + i))
            .toList(),
        true);
  }
}
