package org.lattice.cli.operate;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.node.NodeConfig;
import picocli.CommandLine.Command;

@Command(
    name = "may-stop",
    description = {
      "Say whether the domain would go on if this node stopped now.",
      "Exits 0 if so, which needs the nodes that share a shard with it to serve and reach each other."
    })
public final class MayStopCommand extends DomainCommand {
  @Override
  int run(NodeConfig config) throws IOException {
    if (config.nodes().size() == 1) {
      out().println("No: this is the domain's only node.");
      return 1;
    }
    DomainStatus status = new DomainNodes(config).ask();
    List<Integer> siblings = status.siblingsOf(config.index());
    String obstacle = obstacle(status, config.index(), siblings);
    if (siblings.isEmpty()) {
      out().println("Yes: this node has no copy of any shard.");
      return 0;
    }
    if (obstacle == null) {
      out()
          .printf(
              "Yes: nodes %s and %d are serving.%n",
              PlacementText.numbers(siblings.subList(0, siblings.size() - 1)), siblings.getLast());
      return 0;
    }
    out()
        .printf(
            "No: %s; lattice status says why. The domain cannot serve while node %d is stopped."
                + " After a reboot it would also wait for both siblings.%n",
            obstacle, config.index());
    return 1;
  }

  private static @Nullable String obstacle(DomainStatus status, int self, List<Integer> siblings) {
    if (siblings.size() == 2
        && siblings.stream().noneMatch(node -> status.standsInFor(node, self))) {
      return "neither sibling is serving";
    }
    for (int node : siblings) {
      if (!status.standsInFor(node, self)) {
        return "node " + node + " is not serving";
      }
    }
    for (int node : siblings) {
      for (int other : siblings) {
        // Followers need only the leader to serve, but each other to replace it.
        if (status.isApart(node, other)) {
          return "node " + node + " is not connected to node " + other;
        }
      }
    }
    return status
        .movingBeside(self)
        .map(one -> "shard " + one.shard() + " is being " + (one.splitting() ? "split" : "moved"))
        .orElse(null);
  }
}
