package org.lattice.load.progress;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.load.progress.Part.Step;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.Phase;
import org.lattice.load.support.BenchException;

/**
 * The order of a run. Every part plays this script from its own copy of the scenario, and works out
 * the same timeline from the times at which milestones were reached.
 */
public final class Script {
  /** A phase begins this long after the milestone that fixes it, so that all parts know in time. */
  private static final long NOTICE_MICROS = 100_000;

  private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);

  private final Scenario scenario;
  private final Progress progress;
  private final Timeline timeline;
  private final Consumer<String> log;
  private long lastMilestoneMicros;

  public Script(Scenario scenario, Progress progress, Timeline timeline, Consumer<String> log) {
    this.scenario = scenario;
    this.progress = progress;
    this.timeline = timeline;
    this.log = log;
  }

  /** If any part fails, this ends in every part with the first one's reason. */
  public void play(Part part) throws IOException, InterruptedException {
    var steps =
        new FutureTask<@Nullable Void>(
            () -> {
              playSteps(part);
              return null;
            });
    var _ = progress.failure().thenRun(() -> steps.cancel(true));
    Thread player = Thread.ofPlatform().daemon().name("script").start(steps);
    try {
      steps.get();
    } catch (CancellationException e) {
      throw new BenchException(progress.failure().join(), e);
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      boolean expected = cause instanceof BenchException || cause instanceof IOException;
      String reason = expected ? "" + cause.getMessage() : Throwables.getStackTraceAsString(cause);
      progress.fail(reason);
      throw new BenchException(reason, e);
    } finally {
      player.interrupt();
      player.join(STOP_PATIENCE);
    }
  }

  private void playSteps(Part part) throws IOException, InterruptedException {
    for (Step step : EnumSet.range(Step.START, Step.IMPAIR)) {
      perform(part, step);
    }
    progress.clock().forgetError();
    timeline.setBegin(0, lastMilestoneMicros + NOTICE_MICROS);
    for (int phase = 0; phase < timeline.phases(); phase++) {
      playPhase(part, phase);
    }
    progress.clock().sleepUntil(timeline.endMicros());
    lastMilestoneMicros = timeline.endMicros();
    part.begin(timeline.phases());
    for (Step step : EnumSet.range(Step.HEAL, Step.SETTLE)) {
      perform(part, step);
    }
    part.settled(reach("settled", part.isUnsettled() ? Map.of("late", 1L) : Map.of()).isEmpty());
    perform(part, Step.CHECK);
  }

  private void perform(Part part, Step step) throws IOException, InterruptedException {
    long startMicros = lastMilestoneMicros;
    String name = step.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    part.perform(step);
    if (step == Step.CHECK) {
      progress.finishing();
    }
    reach(name, Map.of());
    log.accept("%s took %.1f s".formatted(name, (lastMilestoneMicros - startMicros) / 1e6));
  }

  private void playPhase(Part part, int index) throws IOException, InterruptedException {
    Phase phase = scenario.phases().get(index);
    long beginMicros = timeline.beginMicros(index);
    progress.clock().sleepUntil(beginMicros);
    log.accept("phase " + phase.name());
    part.begin(index);
    for (Fault fault : phase.faults()) {
      part.apply(
          fault, fault instanceof Fault.Hit hit ? reach("observed", part.observe(hit)) : Map.of());
      reach("applied", Map.of());
    }
    timeline.setFaulted(index, Math.max(beginMicros, lastMilestoneMicros));
    part.work(index);
    reach(phase.name(), Map.of());
    boolean endsEarly = phase.catchUp() && phase.fill() == null;
    long leastMicros = endsEarly ? 0 : Math.round(phase.seconds() * 1e6);
    timeline.setBegin(
        index + 1, Math.max(beginMicros + leastMicros, lastMilestoneMicros + NOTICE_MICROS));
  }

  private Map<String, Long> reach(String milestone, Map<String, Long> counts)
      throws IOException, InterruptedException {
    Note.Reached reached = progress.reach(milestone, counts);
    lastMilestoneMicros = reached.atMicros();
    return reached.counts();
  }
}
