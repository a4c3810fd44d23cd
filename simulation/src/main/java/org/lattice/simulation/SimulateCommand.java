package org.lattice.simulation;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.lattice.simulation.random.RandomRun;
import org.lattice.simulation.random.Tally;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code lattice simulate}. */
@Command(
    name = "simulate",
    description = "Runs seeded federations under random faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_SEEDS = 1000;

  @Spec CommandSpec spec;

  @Option(names = "--from", paramLabel = "SEED", description = "The first seed. Default: 1.")
  long from = 1;

  @Option(names = "--seeds", paramLabel = "N", description = "How many to run. Default: 100.")
  long seeds = 100;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Start no seed after this many have failed. Default: 20.")
  int mostFailures = 20;

  @Option(
      names = "--trace",
      paramLabel = "SEED",
      description = "Run this one seed, and print every event.")
  @Nullable Long traced;

  private final Tally total = new Tally();
  private long started;
  private long fingerprint;
  private int failures;

  public static void main(String[] args) {
    System.exit(new CommandLine(new SimulateCommand()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seeds < 1 || threads < 1 || mostFailures < 1) {
      throw new ParameterException(
          spec.commandLine(), "--seeds, --threads and --max-failures must be at least 1");
    }
    // Thousands of nodes would report the faults that were done to them on purpose.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", traced == null ? "off" : "info");
    PrintWriter out = spec.commandLine().getOut();
    if (traced != null) {
      RandomRun.Outcome outcome = RandomRun.of(traced, out::println);
      record(outcome);
      if (outcome.failure() != null) {
        outcome.failure().printStackTrace(out);
      }
    } else {
      try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
        for (Future<Object> worker :
            pool.invokeAll(Collections.nCopies(threads, Executors.callable(this::work)))) {
          worker.get();
        }
      }
    }
    total.counts().forEach((name, count) -> out.printf(Locale.ROOT, "%,15d  %s%n", count, name));
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    out.printf(
        "%d of %d seeds failed; fingerprint %016x; %d CPU-seconds%n",
        failures, total.get("seeds"), fingerprint, cpu.toSeconds());
    return failures == 0 ? 0 : 1;
  }

  private void work() {
    for (Long seed = next(); seed != null; seed = next()) {
      record(RandomRun.of(seed));
    }
  }

  private synchronized @Nullable Long next() {
    return started < seeds && failures < mostFailures ? from + started++ : null;
  }

  private synchronized void record(RandomRun.Outcome outcome) {
    PrintWriter out = spec.commandLine().getOut();
    total.addAll(outcome.tally());
    fingerprint += outcome.fingerprint();
    Throwable failure = outcome.failure();
    if (failure != null) {
      failures++;
      out.printf(
          "seed %d failed after %d events: %s%n",
          outcome.seed(),
          outcome.tally().get("events"),
          failure instanceof AssertionError ? failure.getMessage() : failure);
    }
    if (total.get("seeds") % PROGRESS_SEEDS == 0) {
      out.printf("%d seeds run, %d failed%n", total.get("seeds"), failures);
    }
  }
}
