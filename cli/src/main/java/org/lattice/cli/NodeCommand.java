package org.lattice.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lattice.node.NodeConfig;
import org.lattice.node.NodeMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Run one node of a domain.")
final class NodeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "The node's TOML file.")
  private Path config;

  @Override
  public Integer call() throws Exception {
    NodeMain.run(NodeConfig.read(config));
    Thread.currentThread().join(); // Until a signal ends the process.
    return 0;
  }
}
