package org.lattice.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.lattice.domain.residue.Residue;
import org.lattice.network.config.ConfigFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "find-text",
    description = "Say where a stopped node's data, or a backup, still holds some text.")
public final class FindTextCommand implements Callable<Integer> {
  private static final int FOUND = 3;
  private static final int UNSURE = 4;

  @Spec private CommandSpec spec;

  @Option(
      names = "--text-file",
      paramLabel = "FILE",
      required = true,
      description =
          "Holds the text, which so stays out of your shell's history. Each line is sought, exactly.")
  private Path text;

  @Parameters(paramLabel = "PATH", arity = "1..*", description = "Data folders and backups.")
  private List<Path> paths;

  @Override
  public Integer call() throws IOException {
    Residue residue;
    try {
      residue = new Residue(ConfigFile.readText(text));
    } catch (IllegalArgumentException e) {
      throw new IOException(text + ": " + e.getMessage(), e);
    }
    for (Path path : paths) {
      residue.search(path);
    }
    PrintWriter out = spec.commandLine().getOut();
    for (Residue.Finding one : residue.findings()) {
      out.printf("found\t%s\t%s\t%s%n", one.file(), one.place(), one.conversation());
    }
    residue.unread().forEach(one -> out.printf("unread\t%s\t%s%n", one.file(), one.reason()));
    residue
        .unsought()
        .forEach(line -> out.printf("unread\t%s\tline %d is too short to seek%n", text, line));
    boolean sure = residue.unread().isEmpty() && residue.unsought().isEmpty();
    if (residue.findings().isEmpty()) {
      out.println(sure ? "It is not there." : "It is not in what was read.");
    }
    out.flush();
    return !residue.findings().isEmpty() ? FOUND : sure ? 0 : UNSURE;
  }
}
