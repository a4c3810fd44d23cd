package org.lattice.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lattice.load.report.Report;
import org.lattice.load.report.Table;
import org.lattice.load.support.BenchException;
import picocli.CommandLine.Option;

/** Where a report goes. */
final class ReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path file;

  /** Fails before a long run, not after it. */
  void check() {
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw new BenchException("the folder of " + file + " does not exist");
    }
  }

  /** Returns the exit status. */
  int publish(Report report, PrintWriter out) throws IOException {
    out.print(Table.of(report));
    out.flush();
    if (file != null) {
      report.write(file);
    }
    return report.passed() ? 0 : 1;
  }
}
