package org.lattice.cli.operate;

import java.io.IOException;
import java.time.Duration;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "found",
    description = {
      "Let a new domain's three empty nodes begin. It is needed once.",
      "Never run it for a domain that has had data, even if these nodes have lost theirs."
    })
public final class FoundCommand extends DomainCommand {
  private static final Duration POLL = Duration.ofMillis(250);

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "How long to wait for the three nodes to run (default: 120).")
  private int waitSeconds;

  @Override
  int run(NodeConfig config) throws IOException, InterruptedException {
    if (config.index() >= ShardMap.SEATS) {
      throw new IOException("a domain is founded on node 0, 1 or 2");
    }
    boolean founded = tell(AdminClient.asOperator(config, config.index()));
    out()
        .println(
            config.domain() + (founded ? " is founded." : " exists already, so nothing was done."));
    return 0;
  }

  private boolean tell(AdminClient node) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    Progress progress = new Progress(err());
    while (true) {
      try {
        return node.found();
      } catch (IOException e) {
        if (System.nanoTime() - deadline >= 0
            || (e instanceof AdminClient.RefusedException refused && refused.status() != 503)) {
          throw e;
        }
        progress.show(() -> String.valueOf(e.getMessage()));
        Thread.sleep(POLL);
      }
    }
  }
}
