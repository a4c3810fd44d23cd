package org.lattice.cli.operate;

import java.io.IOException;
import java.util.List;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "end-recovery",
    description = "After a restore, take edits without waiting for every peer's history.")
public final class EndRecoveryCommand extends DomainCommand {
  @Option(names = "--yes", description = "Accept the risk, which is explained without this.")
  private boolean accepted;

  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    if (!accepted) {
      List<String> unreported = node.status().unreported();
      throw new IOException(
          unreported.isEmpty()
              ? "this domain is not waiting for any peer"
              : ("still waiting for %s. Edits that only they hold will be lost here, and they will"
                      + " stop those conversations as forked. To accept that, repeat this with --yes")
                  .formatted(String.join(", ", unreported)));
    }
    node.endRecovery();
    out().println("The recovery has ended.");
    return 0;
  }
}
