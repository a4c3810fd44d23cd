package org.lattice.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.node.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "scrub",
    description = "Take what has been erased off every node's disk now, and wait for that.")
public final class ScrubCommand extends DomainCommand {
  private static final int UNFINISHED = 3;

  /** A domain that keeps erasing always wants another. */
  private static final int MOST_SCRUBS = 3;

  /** An erasure is dropped within so many seconds, unless it waits for something. */
  private static final int MOST_IDLE_LOOKS = 10;

  private final Set<String> told = new HashSet<>();

  @Option(
      names = "--status",
      description = "Only say what keeps erased text on disk, and exit 3 if anything.")
  private boolean onlyStatus;

  @Override
  int run(NodeConfig config) throws IOException, InterruptedException {
    Scrubs.Progress progress = onlyStatus ? servingNode(config).scrub(false) : scrub(config);
    if (!progress.obstacles().isEmpty()) {
      tell(progress);
      if (!onlyStatus) {
        out().println("Some erased text is still on disk. See `lattice scrub --status`.");
      }
      return UNFINISHED;
    }
    out().println(progress.begun() == 0 ? "There has been no scrub." : "Every node is scrubbed.");
    if (progress.kept() > 0) {
      out().println("Conversations in which a hold keeps what was erased: " + progress.kept());
    }
    return 0;
  }

  /** Waits for its own scrubs, but not for an erasure that is pending. */
  private Scrubs.Progress scrub(NodeConfig config) throws IOException, InterruptedException {
    Scrubs.Progress progress = servingNode(config).scrub(true);
    long own = progress.begun();
    int scrubs = 1;
    int idleLooks = 0;
    while (!progress.obstacles().isEmpty()) {
      boolean idle = progress.finished() >= own;
      boolean again = idle && progress.wanted() && scrubs++ < MOST_SCRUBS;
      if (idle && !again && idleLooks++ == MOST_IDLE_LOOKS) {
        break;
      }
      tell(progress);
      Thread.sleep(Duration.ofSeconds(1));
      progress = servingNode(config).scrub(again);
      own = again ? progress.begun() : own;
    }
    return progress;
  }

  private void tell(Scrubs.Progress progress) {
    progress.obstacles().stream()
        .filter(told::add)
        .forEach(one -> out().println("Waiting for " + one));
    out().flush();
  }
}
