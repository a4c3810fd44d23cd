package org.lattice.cli.operate;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.lattice.document.Names;
import org.lattice.domain.members.Fence;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.BackupFile;
import org.lattice.node.NodeConfig;
import org.lattice.node.NodeData;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Take a stopped domain back to a backup.",
      "Run it on each node with the same file, then start them. Old data is set aside."
    })
public final class RestoreCommand extends DomainCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "From lattice backup: a whole one, and then any that were taken with --since.")
  private List<Path> files;

  @Option(
      names = "--keep-tokens",
      description = "Keep the backup's sign-ins and tokens, unless old data shows that they ended.")
  private boolean keepTokens;

  @Option(
      names = "--others-are-off",
      description = "Confirm that the added nodes that had the root are off, and will stay so.")
  private boolean othersAreOff;

  @Option(
      names = "--leave-out",
      paramLabel = "CONVERSATION",
      description = "Take no later versions of it from old data. Repeat it for others.")
  private Set<String> leftOut = Set.of();

  private boolean mayHaveGrown;

  /** By this node's map and the backup's. Others may have been added since. */
  private final Set<Integer> addedNodes = new TreeSet<>();

  @Override
  int run(NodeConfig config) throws IOException {
    if (config.index() >= ShardMap.SEATS) {
      throw new IOException(
          "a backup is restored on nodes 0, 1 and 2. Empty this one, and add it again afterwards");
    }
    for (String id : leftOut) {
      if (!Names.isConversation(id)) {
        throw new IOException(id + " is not a conversation's id, such as example.org/plans");
      }
    }
    Optional<ShardMap> map = NodeData.lastMap(config);
    requireStopped(config, new DomainNodes(config));
    if (map.isPresent()) {
      requireRootStopped(map.get());
      addedNodes.addAll(addedIn(map.get()));
    }
    mayHaveGrown =
        map.filter(ShardMap::hasGrown).isPresent()
            || (config.nodes().size() > 1 && !NodeData.hasPast(config));
    long startNanos = System.nanoTime();
    try (var backups = new BackupFiles(err())) {
      BackupFile.Restored restored =
          BackupFile.restore(
              config,
              backups.open(files),
              new BackupFile.Choices(keepTokens, leftOut),
              backedUp -> heed(backedUp, map, config));
      restored.aside().ifPresent(aside -> out().println("The old data is in " + aside));
      restored.unreadable().forEach(aside -> out().println("Cannot read the old data in " + aside));
      if (mayHaveGrown) {
        nameOldDataElsewhere(map);
      }
      if (restored.upgraded()) {
        out().println("This finishes the upgrade: restore and run every node with this release.");
      }
    }
    if (mayHaveGrown) {
      // Added nodes that are cut off stop when the leases that this node gave them end.
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(startNanos + Fence.LEASE_NANOS - System.nanoTime()));
    }
    out()
        .println(
            "Later edits, files, removals, passwords and disablings stay if a node's old data shows them."
                + " Otherwise repeat any later changes.");
    out()
        .println(
            "So do later holds and erasures. Without old data, place those holds again, and see lattice erasures. Set any retention again.");
    if (!keepTokens) {
      out().println("Users must sign in again, and programs need new tokens.");
    }
    out()
        .printf(
            "Restored node %d. Restore the others in the same way, then start all.%n",
            config.index());
    return 0;
  }

  private static void requireStopped(NodeConfig config, DomainNodes nodes) throws IOException {
    Optional<Integer> serving = nodes.ask().activeBeside(config.index());
    if (serving.isPresent()) {
      throw new IOException(
          ("node %d is serving. To repair one node, use lattice replace-node. To take the whole"
                  + " domain back to the backup, stop every node first")
              .formatted(serving.get()));
    }
  }

  /** The backup may know of added nodes that a new, old or removed node's own map lacks. */
  private void heed(ShardMap backedUp, Optional<ShardMap> own, NodeConfig config)
      throws IOException {
    if (!backedUp.hasGrown() || own.filter(map -> supersedes(map, backedUp, config)).isPresent()) {
      return;
    }
    mayHaveGrown = true;
    DomainNodes nodes = new DomainNodes(config);
    nodes.add(backedUp);
    requireStopped(config, nodes);
    addedNodes.addAll(addedIn(backedUp));
    // The root may have moved to any of them since.
    requireOff(addedIn(backedUp), "may have");
  }

  private static List<Integer> addedIn(ShardMap map) {
    return map.members().stream()
        .map(member -> member.getNode())
        .filter(node -> node >= ShardMap.SEATS)
        .toList();
  }

  /** A map of another origin is that of a restore, which has dealt with those nodes. */
  private static boolean supersedes(ShardMap own, ShardMap backedUp, NodeConfig config) {
    return own.member(config.index()) != null
        && (own.stamp().getOrigin() == backedUp.stamp().getOrigin()
            ? !ShardMap.isNewer(backedUp.stamp(), own.stamp())
            : own.stamp().getRestores() > backedUp.stamp().getRestores());
  }

  /** Two of the root's nodes that are only cut off could not tell a restore from a failure. */
  private void requireRootStopped(ShardMap map) throws IOException {
    List<Integer> added =
        map.holding(0).nodes().stream().filter(node -> node >= ShardMap.SEATS).sorted().toList();
    requireOff(added, "have");
  }

  private void requireOff(List<Integer> added, String have) throws IOException {
    if (added.size() > 1 && !othersAreOff) {
      throw new IOException(
          "nodes %s %s the root, and would carry on as a second domain. Stop them and move their data folders away, but keep those. Then repeat this with --others-are-off"
              .formatted(added, have));
    }
  }

  /** No map shows which shards have moved since, or which of nodes 0 to 2 have lost their data. */
  private void nameOldDataElsewhere(Optional<ShardMap> own) {
    for (ShardMap.Shard shard : own.map(ShardMap::shards).orElse(List.of())) {
      if (shard.nodes().stream().allMatch(node -> node >= ShardMap.SEATS)) {
        out()
            .printf(
                "Only nodes %s have the old data of shard %d.%n", shard.nodes(), shard.number());
      }
    }
    out()
        .printf(
            "%s may have old data that nodes 0, 1 and 2 lack. For its removals to count, copy their data folders into this one, each as set-aside-NAME, and restore again before you start.%n",
            addedNodes.isEmpty()
                ? "Any added nodes"
                : "Nodes " + addedNodes + ", and any added later,");
  }
}
