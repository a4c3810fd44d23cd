package org.lattice.cli.operate;

import java.io.IOException;
import org.lattice.node.NodeConfig;
import org.lattice.node.NodeData;
import picocli.CommandLine.Command;

@Command(
    name = "replace-node",
    description = {
      "Make a stopped node rebuild from its siblings when it next starts.",
      "Old data is set aside."
    })
public final class ReplaceNodeCommand extends DomainCommand {
  @Override
  int run(NodeConfig config) throws IOException {
    DomainStatus status = new DomainNodes(config).ask();
    if (config.nodes().size() == 1
        || !status.siblingsOf(config.index()).stream()
            .allMatch(node -> status.standsInFor(node, config.index()))) {
      throw new IOException(
          "both other nodes must be serving, or this one may hold the only copy of an edit");
    }
    if (status.disowns(config.index())) {
      throw new IOException(
          "the serving nodes have no node %d, so they would not rebuild it. It was removed, or they were restored or set up without it"
              .formatted(config.index()));
    }
    NodeData.setAside(config).ifPresent(aside -> out().println("The old data is in " + aside));
    out()
        .printf(
            "Node %d is empty. Start it; lattice status --wait 3600 follows the rebuild.%n",
            config.index());
    return 0;
  }
}
