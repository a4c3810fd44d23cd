package org.lattice.cli.operate;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import org.lattice.node.NodeConfig;
import org.lattice.node.Release;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;

@Command(
    name = "finish-upgrade",
    description = {
      "Once every node runs this release, have the domain write its formats.",
      "No node can go back afterwards."
    })
public final class FinishUpgradeCommand extends DomainCommand {
  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    var status = node.status();
    if (status.release() == null
        || Version.parse(status.release()).compareTo(Version.parse(Release.NUMBER)) < 0) {
      throw new IOException(
          "node %d runs an earlier release; upgrade every node to %s first"
              .formatted(status.node(), Release.NUMBER));
    }
    node.finishUpgrade();
    out().println(config.domain() + " now writes the formats of release " + status.release() + ".");
    return 0;
  }
}
