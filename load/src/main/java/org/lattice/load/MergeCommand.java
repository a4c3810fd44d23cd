package org.lattice.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.report.Merge;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "merge", description = "Makes the report from what the machines of a run left.")
final class MergeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ReportOptions reportOptions;

  @Parameters(index = "0", paramLabel = "RUN", description = "The prepared folder.")
  Path dir;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Folders that hold every machine's results, at any depth.")
  List<Path> results;

  @Override
  public Integer call() throws IOException {
    return reportOptions.publish(
        Merge.of(RunFolder.open(dir), results), spec.commandLine().getOut());
  }
}
