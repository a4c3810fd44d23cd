package org.lattice.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.machine.Machine;
import org.lattice.load.machine.MachineOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "machine", description = "Plays one machine's share of a prepared run.")
final class MachineCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin MachineOptions options;

  @Parameters(index = "0", paramLabel = "RUN", description = "A copy of the prepared folder.")
  Path dir;

  @Parameters(index = "1", paramLabel = "HOST", description = "This machine in the inventory.")
  String host;

  @Option(
      names = "--work",
      required = true,
      paramLabel = "DIR",
      description = "A new folder for data. It is deleted afterwards.")
  Path work;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder for results and logs.")
  Path out;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var _ = new StopOnSignal()) {
      new Machine(RunFolder.open(dir), host, work.toAbsolutePath(), out.toAbsolutePath(), options)
          .play(spec.commandLine().getErr()::println);
    }
    return 0;
  }
}
