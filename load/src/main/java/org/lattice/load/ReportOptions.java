package org.lattice.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lattice.load.report.Markdown;
import org.lattice.load.report.Report;
import org.lattice.load.report.Table;
import org.lattice.load.support.BenchException;
import picocli.CommandLine.Option;

/** Where a report goes. */
final class ReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path file;

  @Option(
      names = "--table",
      paramLabel = "FILE",
      description = "Write where the time went, as Markdown.")
  @Nullable Path table;

  /** Fails before a long run, not after it. */
  void check() {
    checkFolder(file);
    checkFolder(table);
  }

  private static void checkFolder(@Nullable Path file) {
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
    if (table != null) {
      Files.writeString(table, Markdown.of(report).stripLeading());
    }
    return report.passed() ? 0 : 1;
  }
}
