package org.lattice.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.node.BackupFile;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save a running domain's conversations and accounts.")
public final class BackupCommand extends DomainCommand {
  private static final int TRIES = 5;

  /** How long a domain may take to serve again after whatever broke a backup off. */
  private static final Duration HEALING = Duration.ofMinutes(1);

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "A new file, or those to verify.")
  private List<Path> files;

  @Option(
      names = "--verify",
      description = "Only check the files, given as to lattice restore. No node need run.")
  private boolean verify;

  @Option(
      names = "--since",
      paramLabel = "EARLIER",
      description = "Leave out the conversations that have not changed since that backup.")
  private @Nullable Path earlier;

  @Override
  int run(NodeConfig config) throws IOException, InterruptedException {
    Path file = files.getLast();
    if (verify) {
      try (var backups = new BackupFiles(err())) {
        BackupFile.verify(config, backups.open(files));
      }
      out().printf("%s can be restored to %s.%n", config.domain(), file);
      return 0;
    }
    if (files.size() > 1) {
      throw new IOException("a backup goes to one file");
    }
    long bytes = save(config, file, since(config));
    out().printf("Saved %s to %s (%s).%n", config.domain(), file, Progress.megabytes(bytes));
    return 0;
  }

  /** Only one copy has a shard's frozen view, and loses it when it is moved or restarted. */
  private long save(NodeConfig config, Path file, String since)
      throws IOException, InterruptedException {
    int breaks = 0;
    long untilNanos = System.nanoTime();
    while (true) {
      try {
        AdminClient node = servingNode(config);
        return Download.save(file, out -> node.backup(since, out), new Progress(err()));
      } catch (AdminClient.CutShortException e) {
        if (++breaks == TRIES) {
          throw e;
        }
        err().println("Beginning again, since " + e.getMessage() + ".");
        untilNanos = System.nanoTime() + HEALING.toNanos();
      } catch (UnservedException | AdminClient.RefusedException e) {
        if (System.nanoTime() - untilNanos >= 0
            || (e instanceof AdminClient.RefusedException refused && refused.status() != 503)) {
          throw e;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private String since(NodeConfig config) throws IOException {
    if (earlier == null) {
      return "";
    }
    try (var backups = new BackupFiles(err())) {
      return BackupFile.momentOf(config, backups.open(List.of(earlier)).getFirst());
    }
  }
}
