package org.lattice.cli.operate;

import java.io.IOException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.replication.copy.Rebuild;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "proceed-without",
    description = "Let two nodes go on although the third cannot vouch for their disks.")
public final class ProceedWithoutCommand extends DomainCommand {
  @Parameters(
      paramLabel = "NODE",
      description = "The number of the node that is lost or rebuilding.")
  private int lost;

  @Option(names = "--yes", description = "Accept the risk, which is explained without this.")
  private boolean accepted;

  @Override
  int run(NodeConfig config) throws IOException {
    int count = config.nodes().size();
    if (count == 1 || lost < 0 || lost >= count) {
      throw new IOException("the lost node must be 0, 1 or 2, in a domain of three");
    }
    AdminClient absent = AdminClient.of(config, lost);
    if (absent.answers() && !Rebuild.isDescribedBy(absent.status().state())) {
      throw new IOException("node " + lost + " is running; lattice status says what it waits for");
    }
    if (!accepted) {
      throw new IOException(
          ("if either remaining node's disk has been emptied or rolled back, saved edits that"
                  + " only it and node %d held will be lost. If node %d cannot be brought back,"
                  + " repeat this with --yes")
              .formatted(lost, lost));
    }
    AdminClient.of(config, config.index() == lost ? (lost + 1) % count : config.index())
        .proceedWithout(lost);
    out()
        .printf(
            "Proceeding without node %d once both others run; lattice status shows when."
                + " If it returns later, it will be rebuilt.%n",
            lost);
    return 0;
  }
}
