package org.lattice.load.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.progress.Progress;
import org.lattice.load.progress.Script;
import org.lattice.load.progress.Timeline;
import org.lattice.network.NettyLoop;
import org.lattice.network.Transport;
import tools.jackson.databind.json.JsonMapper;

/** The worker process, which its machine's supervisor starts and ends. */
public final class WorkerMain {
  private static final Duration CLOCK_EVERY = Duration.ofMillis(200);

  /** With their standbys or their pages' calls, so many can use up the even ports. */
  private static final int MANY_CLIENTS = 7000;

  /** Which worker this is, and where its files go. */
  public record Job(Path run, int index, int threads, Path out, @Nullable Path recordDir) {
    /** The worker keeps its scratch files in the same folder. */
    public Path write(Path folder) throws IOException {
      return Files.write(folder.resolve("job"), JsonMapper.shared().writeValueAsBytes(this));
    }
  }

  private WorkerMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> NettyLoop.halt(cause));
    Path file = Path.of(args[0]);
    Job job = JsonMapper.shared().readValue(Files.readAllBytes(file), Job.class);
    RunFolder run = RunFolder.open(job.run());
    var progress =
        Progress.join(run.board(), run.id(), RunFolder.workerPart(job.index()), CLOCK_EVERY);
    var timeline = new Timeline(run.scenario().phases().size());
    var context = WorkerContext.of(run, job.index(), progress.clock(), timeline);
    if (context.plan().clients().size() > MANY_CLIENTS) {
      Transport.useOddPortsToo();
    }
    new Script(run.scenario(), progress, timeline, WorkerMain::log)
        .play(new Worker(context, job, file.resolveSibling("")));
    // To its supervisor, a worker that ends by itself has crashed.
    Thread.currentThread().join();
  }

  static void log(String line) {
    System.err.println(LocalTime.now(ZoneOffset.UTC) + " " + line);
  }
}
