package org.lattice.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import org.lattice.node.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save a running domain's conversations and accounts.")
public final class BackupCommand extends DomainCommand {
  @Parameters(paramLabel = "FILE", description = "A new file.")
  private Path file;

  @Override
  int run(NodeConfig config) throws IOException {
    long bytes = Download.save(file, servingNode(config)::backup, new Progress(err()));
    out().printf("Saved %s to %s (%s).%n", config.domain(), file, Progress.megabytes(bytes));
    return 0;
  }
}
