package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.lattice.load.measure.Latencies;
import org.lattice.load.measure.ProcessTrace;
import org.lattice.load.progress.RunClock;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Scenario;
import org.lattice.platform.local.TraceFile;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Trace;

/** Collects what one process traced from the warm-up on, and puts it on the run's clock. */
final class Marks {
  /** Enough for the slowest 1% of each phase, and some 20 MB of results in the largest run. */
  private static final int DELTAS_PER_RUN = 40_000;

  /** A second was late if more than one timer in twenty ran this late. */
  private static final int LATE_MICROS = 10_000;

  private static final int LATE_ONE_IN = 20;

  private final RunClock clock;
  private final Timeline timeline;
  private final List<ProcessTrace.Mark> marks = new ArrayList<>();
  private final List<Latencies> timerLag;

  /** By second: each late timer adds what {@link #LATE_ONE_IN} less one punctual ones take off. */
  private final Map<Long, Integer> lateness = new HashMap<>();

  private Marks(RunClock clock, Timeline timeline) {
    this.clock = clock;
    this.timeline = timeline;
    this.timerLag = Stream.generate(Latencies::coarse).limit(timeline.phases()).toList();
  }

  /** The same on every machine. */
  static Sampling samplingFor(Scenario scenario) {
    double seconds = scenario.phases().stream().mapToDouble(Scenario.Phase::seconds).sum();
    return new Sampling((int) Math.max(1, scenario.actionsPerSecond() * seconds / DELTAS_PER_RUN));
  }

  static ProcessTrace collect(Path folder, String process, RunClock clock, Timeline timeline)
      throws IOException {
    var found = new Marks(clock, timeline);
    TraceFile.read(folder, process, found::add);
    found.lateness.values().removeIf(score -> score <= 0);
    return new ProcessTrace(
        ProcessTrace.pack(found.marks), found.timerLag, new TreeSet<>(found.lateness.keySet()));
  }

  private void add(Trace.Mark mark) {
    long micros = clock.microsAt(mark.nanos());
    if (micros < timeline.beginMicros(0)) {
      return;
    }
    if (mark.probe() != Probe.TIMER) {
      marks.add(
          new ProcessTrace.Mark(
              mark.key(), mark.probe(), mark.subject(), mark.loop(), mark.domain(), micros));
    } else if (micros < timeline.endMicros()) {
      timerLag.get(timeline.phaseAt(micros)).record(mark.subject());
      int score = mark.subject() > LATE_MICROS ? LATE_ONE_IN - 1 : -1;
      // A loop that stood still for seconds has only the one timer to show for them all.
      for (long second = micros / 1_000_000;
          second <= (micros + mark.subject()) / 1_000_000;
          second++) {
        lateness.merge(second, score, Integer::sum);
      }
    }
  }
}
