package org.lattice.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lattice.relay.RelayMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "relay", description = "Run a relay, which carries frames between domains.")
final class RelayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "The relay's TOML file.")
  private Path config;

  @Override
  public Integer call() throws Exception {
    RelayMain.run(config);
    Thread.currentThread().join(); // Until a signal ends the process.
    return 0;
  }
}
