package org.lattice.load.replay;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.lattice.node.launch.LocalFederation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lattice replay FILE}. */
@Command(
    name = "replay",
    description = {
      "Play transformation vectors or an editing trace through a new federation.",
      "Each writer has its own domain. Exits 0 only if every domain ends with the expected text."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = "JSON Lines of vectors, or a JSON trace; gzipped if its name ends in .gz.")
  private Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    List<Script> scripts = ScriptFile.read(file);
    List<String> domains =
        IntStream.range(0, Replay.domainsNeeded(scripts))
            .mapToObj(index -> index == 0 ? "host.test" : "writer" + (index - 1) + ".test")
            .toList();
    long edits = scripts.stream().mapToLong(script -> script.turns().size()).sum();
    out.println("Starting " + String.join(", ", domains) + " to replay " + edits + " edits");

    Path dir = Files.createTempDirectory("lattice-replay-");
    int matched;
    try (LocalFederation federation =
        LocalFederation.start(LocalFederation.Options.of(dir, domains))) {
      Stopwatch time = Stopwatch.createStarted();
      matched = Replay.run(scripts, federation.domains(), out::println);
      out.println("Played in " + time);
    }
    if (matched == scripts.size()) {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    } else {
      out.println("The servers' logs and data are in " + dir);
    }
    out.println(matched + " of " + scripts.size() + " match");
    return matched == scripts.size() ? 0 : 1;
  }
}
