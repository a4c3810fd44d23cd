package org.lattice.load.report;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.lattice.load.report.Merge.round;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.measure.ClockError;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.WorkerResult;
import org.lattice.load.plan.Naming;
import org.lattice.load.progress.Timeline;
import org.lattice.load.report.Journey.End;

/** Works out each phase's {@link Explanation}. */
final class Explainer {
  /** Beyond this, a later pass of a probe would more often be taken for the one that counted. */
  private static final long MOST_SLACK_MICROS = 20_000;

  /** A client notes that it has sent a delta just after it has. */
  private static final long LEAST_SLACK_MICROS = 500;

  private record Pair(int typists, int viewers) {}

  private final RunFolder run;
  private final Timeline timeline;
  private final List<WorkerResult> workers;
  private final List<MachineResult> machines;
  private final Map<Integer, List<Journey>> byPhase;
  private final Breakdown.Run common;

  Explainer(
      RunFolder run,
      Timeline timeline,
      List<WorkerResult> workers,
      List<MachineResult> machines,
      ClockError clock)
      throws IOException {
    this.run = run;
    this.timeline = timeline;
    this.workers = workers;
    this.machines = machines;
    long slackMicros =
        Math.clamp(Math.round(2000 * clock.uncertaintyMs()), LEAST_SLACK_MICROS, MOST_SLACK_MICROS);
    List<Journey> journeys = Journeys.of(run, workers, machines, slackMicros);
    byPhase =
        journeys.stream()
            .collect(groupingBy(journey -> timeline.phaseAt(journey.scheduledMicros())));
    common =
        new Breakdown.Run(RigLag.of(machines), quickestCommitMicros(journeys), machines.size() > 1);
  }

  Explanation explain(int phase) {
    var waits = new LinkedHashMap<String, Breakdown>();
    var groups = new ArrayList<Explanation.Group>();
    for (End end : End.values()) {
      List<Journey> journeys =
          byPhase.getOrDefault(phase, List.of()).stream().filter(one -> one.end() == end).toList();
      if (!journeys.isEmpty()) {
        String name = end.name().toLowerCase(Locale.ROOT);
        waits.put(name, Breakdown.of(journeys, common));
        byPair(journeys)
            .forEach(
                (pair, own) ->
                    groups.add(
                        new Explanation.Group(
                            name,
                            group(pair.typists()),
                            group(pair.viewers()),
                            Breakdown.of(own, common))));
      }
    }
    Finish finish = finish(phase);
    long from = timeline.beginMicros(phase);
    Double mostly = finish == null ? null : finish.nineTenthsS();
    long to = mostly == null ? timeline.beginMicros(phase + 1) : from + Math.round(mostly * 1e6);
    return new Explanation(
        round(common.commitMicros() / 1000.0),
        waits,
        groups,
        finish,
        machines.stream()
            .map(one -> MachineTime.of(one.host(), one.cores(), one.ticks(), from, to))
            .toList(),
        machines.stream()
            .flatMap(
                machine ->
                    machine.processes().stream().map(process -> lag(machine, process, phase)))
            .toList());
  }

  private Explanation.Lag lag(MachineResult machine, ProcessUse process, int phase) {
    Role role = process.phases().get(phase).role();
    return new Explanation.Lag(
        process.name(),
        machine.host(),
        role.isNode(),
        Times.of(process.trace().timerLag().get(phase)),
        laggingShare(role == Role.RELAY ? Site.RELAY.process() : process.name(), phase));
  }

  private double laggingShare(String process, int phase) {
    return round(
        common.lag().share(process, timeline.beginMicros(phase), timeline.beginMicros(phase + 1)));
  }

  private @Nullable Finish finish(int phase) {
    var byDomain = new TreeMap<Integer, CaughtUp>();
    for (WorkerResult worker : workers) {
      worker
          .caughtUpDomains()
          .getOrDefault(phase, Map.of())
          .forEach((domain, when) -> byDomain.merge(domain, when, CaughtUp::and));
    }
    return byDomain.isEmpty()
        ? null
        : Finish.of(byDomain, timeline.beginMicros(phase), domain -> circumstances(domain, phase));
  }

  private String circumstances(int domain, int phase) {
    List<String> processes = run.inventory().standIns();
    String what =
        IntStream.range(0, processes.size())
            .filter(i -> run.inventory().standInsOf(i, run.scenario().domains()).contains(domain))
            .mapToObj(
                i ->
                    "a stand-in on %s, whose process lagged in %.0f%% of the phase"
                        .formatted(processes.get(i), 100 * laggingShare("stand-ins-" + i, phase)))
            .findFirst()
            .orElse("real");
    List<String> faults =
        machines.stream()
            .flatMap(machine -> machine.faults().stream())
            .filter(fault -> fault.timeUs() < timeline.beginMicros(phase + 1))
            .filter(
                fault ->
                    fault.target().equals(Naming.domain(domain))
                        || fault.target().startsWith("d" + domain + "-"))
            .map(MachineResult.AppliedFault::fault)
            .distinct()
            .toList();
    return what + "; faults so far: " + (faults.isEmpty() ? "none" : String.join(", ", faults));
  }

  private String group(int index) {
    return run.scenario().groups().get(index).name();
  }

  private static Map<Pair, List<Journey>> byPair(List<Journey> journeys) {
    return journeys.stream()
        .collect(
            groupingBy(
                journey -> new Pair(journey.typists(), journey.viewers()),
                () -> new TreeMap<>(comparingInt(Pair::typists).thenComparingInt(Pair::viewers)),
                toList()));
  }

  /** The first percentile, in real nodes: what these disks and this network can do. */
  private static long quickestCommitMicros(List<Journey> journeys) {
    long[] commits =
        journeys.stream()
            .flatMap(journey -> journey.legs().stream())
            .filter(leg -> leg.kind() == Wait.HOST_COMMIT && leg.site().real())
            .mapToLong(Journey.Leg::micros)
            .sorted()
            .toArray();
    return commits.length == 0 ? 0 : commits[commits.length / 100];
  }
}
