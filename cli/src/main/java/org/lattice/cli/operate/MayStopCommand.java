package org.lattice.cli.operate;

import java.io.IOException;
import java.util.List;
import org.lattice.node.NodeConfig;
import picocli.CommandLine.Command;

@Command(
    name = "may-stop",
    description = {
      "Say whether the domain would go on if this node stopped now.",
      "Exits 0 if so, which needs both of its siblings to be serving."
    })
public final class MayStopCommand extends DomainCommand {
  @Override
  int run(NodeConfig config) throws IOException {
    if (config.nodes().size() == 1) {
      out().println("No: this is the domain's only node.");
      return 1;
    }
    List<Integer> serving = servingSiblings(config);
    if (serving.size() == 2) {
      out().printf("Yes: nodes %d and %d are serving.%n", serving.get(0), serving.get(1));
      return 0;
    }
    String absent =
        serving.isEmpty()
            ? "neither sibling is serving"
            : "node " + (3 - config.index() - serving.getFirst()) + " is not serving";
    out()
        .printf(
            "No: %s; lattice status says why. The domain cannot serve while node %d is stopped."
                + " After a reboot it would also wait for both siblings.%n",
            absent, config.index());
    return 1;
  }
}
