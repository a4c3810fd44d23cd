package org.lattice.load.report;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.measure.Activity;
import org.lattice.load.measure.AuditedWaits;
import org.lattice.load.measure.ClockError;
import org.lattice.load.measure.Latencies;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.MachineResult.AppliedFault;
import org.lattice.load.measure.MachineResult.PhaseUse;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.RelayUse;
import org.lattice.load.measure.ResultFile;
import org.lattice.load.measure.Verdict;
import org.lattice.load.measure.WorkerResult;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.support.BenchException;
import org.lattice.load.support.Folders;

/** Adds up the results of all a run's parts, and decides whether it passed. */
public final class Merge {
  private final Scenario scenario;
  private final Overrides overrides;
  private final int relays;
  private final List<WorkerResult> workers;
  private final List<MachineResult> machines;
  private final Timeline timeline;
  private final ClockError clock;
  private final Explainer explainer;

  private Merge(RunFolder run, List<WorkerResult> workers, List<MachineResult> machines)
      throws IOException {
    scenario = run.scenario();
    overrides = run.manifest().overrides();
    relays = run.inventory().relays();
    this.workers = workers;
    this.machines = machines;
    timeline = new Timeline(scenario.phases().size());
    for (int phase = 0; phase <= timeline.phases(); phase++) {
      timeline.setBegin(phase, workers.getFirst().beginMicros().get(phase));
    }
    clock =
        Stream.concat(
                workers.stream().map(WorkerResult::clock),
                machines.stream().map(MachineResult::clock))
            .reduce(ClockError.NONE, ClockError::worst);
    explainer = new Explainer(run, timeline, workers, machines, clock);
  }

  /** Finds each part's result at any depth in the folders. */
  public static Report of(RunFolder run, List<Path> folders) throws IOException {
    var files = new ArrayList<Path>();
    for (Path folder : folders) {
      files.addAll(Folders.walk(folder));
    }
    var workers = new ArrayList<WorkerResult>();
    for (int i = 0; i < run.inventory().workers().size(); i++) {
      workers.add(read(run, files, RunFolder.workerPart(i), WorkerResult.class, WorkerResult::run));
    }
    var machines = new ArrayList<MachineResult>();
    for (String host : run.inventory().machines()) {
      machines.add(
          read(run, files, RunFolder.machinePart(host), MachineResult.class, MachineResult::run));
    }
    return new Merge(run, workers, machines).report();
  }

  private static <T extends Record> T read(
      RunFolder run, List<Path> files, String part, Class<T> type, Function<T, String> runOf)
      throws IOException {
    var found = new ArrayList<T>();
    for (Path file : files) {
      if (file.endsWith(ResultFile.name(part))) {
        found.add(ResultFile.read(file, type));
      }
    }
    found.removeIf(result -> !runOf.apply(result).equals(run.id()));
    if (found.size() != 1) {
      throw new BenchException(
          "expected one " + ResultFile.name(part) + " of this run, but found " + found.size());
    }
    return found.getFirst();
  }

  private Report report() {
    List<Report.Phase> all = IntStream.range(0, timeline.phases()).mapToObj(this::phase).toList();
    List<Report.Phase> measured = all.subList(1, all.size());
    Map<String, Verdict> promises = promises();
    boolean converged = workers.stream().allMatch(WorkerResult::converged);
    List<String> problems = problems(all, promises, converged);
    double cpuSeconds = measured.stream().mapToDouble(Report.Phase::serverCpuS).sum();
    long actions = measured.stream().mapToLong(Report.Phase::actions).sum();
    var firstOpens = new Latencies();
    workers.forEach(worker -> firstOpens.add(worker.firstOpens()));
    var disconnects = new TreeMap<String, Long>();
    workers.forEach(w -> w.disconnects().forEach((why, n) -> disconnects.merge(why, n, Long::sum)));
    return new Report(
        Report.FORMAT,
        problems.isEmpty(),
        problems,
        Departures.of(
            overrides,
            scenario,
            relays,
            machines.stream().mapToInt(MachineResult::nodeCores).max().orElse(0)),
        scenario.seed(),
        promises,
        overrides.copiesRead(),
        converged,
        all.getFirst().processes().stream()
            .filter(process -> process.role().isNode())
            .mapToLong(Report.Use::peakRssMib)
            .max()
            .orElse(0),
        cpuSeconds == 0 ? 0 : round(actions / cpuSeconds),
        disconnects,
        clock,
        Times.of(firstOpens),
        all.getFirst(),
        measured,
        machines.stream()
            .flatMap(machine -> machine.faults().stream())
            .sorted(comparingLong(AppliedFault::timeUs))
            .toList(),
        seconds());
  }

  private Map<String, Verdict> promises() {
    var promises = new LinkedHashMap<String, Verdict>();
    for (WorkerResult worker : workers) {
      new TreeMap<>(worker.promises())
          .forEach(
              (promise, verdict) ->
                  promises.merge(promise.name().toLowerCase(Locale.ROOT), verdict, Verdict::plus));
    }
    return promises;
  }

  private List<String> problems(
      List<Report.Phase> phases, Map<String, Verdict> promises, boolean converged) {
    var problems = new ArrayList<String>();
    promises.forEach(
        (name, verdict) -> verdict.examples().forEach(how -> problems.add(name + ": " + how)));
    problems.addAll(Omissions.unchecked(promises));
    problems.addAll(
        Omissions.missedFaults(scenario, Lists.transform(machines, MachineResult::hits)));
    if (!converged) {
      problems.add("did not converge within settle_s");
    }
    for (Report.Phase phase : phases) {
      if (Objects.equals(phase.caughtUp(), false)) {
        problems.add("phase " + phase.name() + " did not catch up in time");
      }
      long undelivered =
          phase.delivered().missing()
              + phase.deliveredLocally().missing()
              + phase.drawn().missing();
      if (phase.saved().missing() + phase.open().missing() + undelivered > 0) {
        problems.add(
            "phase %s is missing %d saves, %d opens and %d deliveries"
                .formatted(
                    phase.name(), phase.saved().missing(), phase.open().missing(), undelivered));
      }
    }
    machines.forEach(machine -> problems.addAll(machine.crashes()));
    workers.forEach(worker -> problems.addAll(worker.problems()));
    return problems;
  }

  private Report.Phase phase(int index) {
    Activity activity = Activity.empty();
    workers.forEach(worker -> activity.add(worker.phases().get(index)));
    AuditedWaits audited = AuditedWaits.empty();
    workers.forEach(worker -> audited.add(worker.audited().get(index)));
    int groupCount = scenario.groups().size();
    var delivered = new Latencies();
    var byPair = new TreeMap<Integer, Latencies>();
    workers.stream()
        .flatMap(worker -> worker.delivered().stream())
        .filter(cell -> cell.phase() == index)
        .forEach(
            cell -> {
              delivered.add(cell.latencies());
              byPair
                  .computeIfAbsent(
                      cell.typists() * groupCount + cell.viewers(), _ -> new Latencies())
                  .add(cell.latencies());
            });
    var groups = new ArrayList<Report.Groups>();
    byPair.forEach(
        (pair, samples) ->
            groups.add(
                new Report.Groups(
                    scenario.groups().get(pair / groupCount).name(),
                    scenario.groups().get(pair % groupCount).name(),
                    Times.of(samples))));

    List<Report.Use> processes = processes(index);
    var cpuByRole = new EnumMap<Role, Double>(Role.class);
    processes.forEach(p -> cpuByRole.merge(p.role(), p.cpuS(), (a, b) -> round(a + b)));
    double slowestCatchUp =
        workers.stream()
            .mapToDouble(w -> w.caughtUpSeconds().getOrDefault(index, Double.POSITIVE_INFINITY))
            .max()
            .orElseThrow();
    boolean caughtUp = Double.isFinite(slowestCatchUp);
    RelayUse relay =
        machines.stream()
            .map(machine -> machine.relay().get(index))
            .reduce(RelayUse.NONE, RelayUse::plus);
    var drawn = new Latencies();
    machines.forEach(machine -> drawn.add(machine.drawn().get(index)));
    Scenario.Phase planned = scenario.phases().get(index);
    return new Report.Phase(
        planned.name(),
        timeline.beginMicros(index),
        round((timeline.beginMicros(index + 1) - timeline.beginMicros(index)) / 1e6),
        planned.catchUp() ? caughtUp : null,
        caughtUp ? round(slowestCatchUp) : null,
        activity.actions(),
        activity.deltas().get(),
        round(processes.stream().filter(p -> p.role().isNode()).mapToDouble(p -> p.cpuS()).sum()),
        relay.bytes(),
        relay.frames(),
        relay.dropped(),
        leaderChanges(processes),
        Times.of(activity.scheduleLag()),
        Times.of(activity.saved()),
        Times.of(activity.open()),
        Times.of(audited.openCurrent()),
        Times.of(audited.local()),
        Times.of(delivered),
        Times.of(audited.neverLeft()),
        Times.of(drawn),
        groups,
        cpuByRole,
        processes,
        explainer.explain(index));
  }

  private List<Report.Use> processes(int phase) {
    return machines.stream()
        .flatMap(machine -> machine.processes().stream())
        .map(process -> process(process, process.phases().get(phase)))
        .sorted(comparingDouble(Report.Use::cpuS).reversed())
        .toList();
  }

  private static Report.Use process(ProcessUse process, PhaseUse use) {
    return new Report.Use(
        process.name(),
        use.role(),
        round(use.cpuSeconds()),
        round(use.pausedMs()),
        round(use.longestPauseMs()),
        process.peakRssBytes() >> 20,
        use.metrics() == null ? null : NodeFigures.of(use.metrics()));
  }

  /** A node that took the lead and died within the phase is not counted. */
  private static long leaderChanges(List<Report.Use> processes) {
    return Math.round(
        processes.stream()
            .map(Report.Use::node)
            .filter(Objects::nonNull)
            .mapToDouble(node -> node.counters().getOrDefault("lattice_leaderships_total", 0.0))
            .sum());
  }

  private List<Report.Second> seconds() {
    var bySecond = new TreeMap<Integer, Latencies>();
    for (WorkerResult worker : workers) {
      worker
          .bySecond()
          .forEach((i, more) -> bySecond.computeIfAbsent(i, _ -> Latencies.coarse()).add(more));
    }
    var seconds = new ArrayList<Report.Second>();
    bySecond.forEach(
        (second, samples) -> {
          int phase = timeline.phaseAt(timeline.beginMicros(0) + second * 1_000_000L);
          seconds.add(
              new Report.Second(second, scenario.phases().get(phase).name(), Times.of(samples)));
        });
    return seconds;
  }

  static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
