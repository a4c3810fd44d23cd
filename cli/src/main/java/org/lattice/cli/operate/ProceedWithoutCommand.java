package org.lattice.cli.operate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.cli.operate.DomainStatus.Answer;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.NodeStatus;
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

  @Option(
      names = "--others-are-off",
      description =
          "In a domain with added nodes, go on although further nodes are silent. If two disks"
              + " are old, shards that had moved to those nodes lose what they saved since.")
  private boolean othersAreOff;

  @Override
  int run(NodeConfig config) throws IOException {
    DomainNodes nodes = new DomainNodes(config);
    List<Answer> answers = nodes.ask().nodes();
    if (answers.size() == 1 || !nodes.has(lost)) {
      throw new IOException(
          answers.size() > ShardMap.SEATS
              ? "the domain has no node " + lost
              : "the lost node must be 0, 1 or 2, in a domain of three");
    }
    if (answers.stream().anyMatch(one -> one.node() == lost && !isLost(one))) {
      throw new IOException("node " + lost + " is running; lattice status says what it waits for");
    }
    if (!accepted) {
      throw new IOException(
          ("if either remaining node's disk has been emptied or rolled back, saved edits that"
                  + " only it and node %d held will be lost. If node %d cannot be brought back,"
                  + " repeat this with --yes")
              .formatted(lost, lost));
    }
    tell(AdminClient.asOperator(config, config.index()), answers);
    out()
        .printf(
            "Proceeding without node %d once both others run; lattice status shows when."
                + " If it returns later, it will be rebuilt.%n",
            lost);
    return 0;
  }

  private static boolean isLost(Answer node) {
    NodeStatus status = node.status();
    return status == null
        ? !node.state().startsWith("running")
        : Rebuild.isDescribedBy(status.state())
            || status.shards().stream().anyMatch(copy -> Rebuild.isDescribedBy(copy.state()));
  }

  /** Any of the others may have a shard that waits. It is enough that one does. */
  private void tell(AdminClient client, List<Answer> nodes) throws IOException {
    List<IOException> failures = new ArrayList<>();
    for (Answer node : nodes) {
      try {
        if (node.node() != lost) {
          client.at(node.url()).proceedWithout(lost, othersAreOff);
        }
      } catch (AdminClient.RefusedException e) {
        failures.addFirst(e);
      } catch (IOException e) {
        failures.add(e);
      }
    }
    if (failures.size() == nodes.size() - 1) {
      throw failures.getFirst();
    }
  }
}
