package org.lattice.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "scrub",
    description = "Take what has been erased off every node's disk now, and wait for that.")
public final class ScrubCommand extends DomainCommand {
  private static final int UNFINISHED = 3;

  @Option(
      names = "--status",
      description = "Only say what the last scrub waits for, and exit 3 if anything.")
  private boolean onlyStatus;

  @Override
  int run(NodeConfig config) throws IOException, InterruptedException {
    AdminClient node = servingNode(config);
    Scrubs.Progress progress = node.scrub(!onlyStatus);
    long wanted = progress.begun();
    Set<String> told = new HashSet<>();
    while (progress.finished() < wanted) {
      progress.obstacles().stream()
          .filter(told::add)
          .forEach(one -> out().println("Waiting for " + one));
      out().flush();
      if (onlyStatus) {
        return UNFINISHED;
      }
      Thread.sleep(Duration.ofSeconds(1));
      progress = servingNode(config).scrub(false);
    }
    out().println(wanted == 0 ? "There has been no scrub." : "Every node is scrubbed.");
    return 0;
  }
}
