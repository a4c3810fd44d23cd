package org.lattice.load.report;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.ProcessTrace;
import org.lattice.load.measure.TracedDelta;
import org.lattice.load.measure.WorkerResult;
import org.lattice.load.plan.Plan;
import org.lattice.load.report.Footprints.Print;
import org.lattice.load.report.Journey.End;
import org.lattice.load.scenario.Scenario;
import org.lattice.platform.meter.Probe;

/** Joins all processes' marks, and what the workers' clients saw, into journeys. */
final class Journeys {
  private record Seen(TracedDelta delta, Site worker) {}

  private final Scenario scenario;
  private final Footprints.Run run;
  private final List<Journey> journeys = new ArrayList<>();

  private Journeys(Scenario scenario, long slackMicros) {
    this.scenario = scenario;
    this.run = new Footprints.Run(slackMicros, scenario.domains().focus()::isReal);
  }

  /** {@code slackMicros} is how far two processes' clocks may differ. */
  static List<Journey> of(
      RunFolder run, List<WorkerResult> workers, List<MachineResult> machines, long slackMicros)
      throws IOException {
    ListMultimap<Integer, Print> prints = ArrayListMultimap.create();
    for (MachineResult machine : machines) {
      for (ProcessUse process : machine.processes()) {
        var site =
            new Site(process.name(), machine.host(), process.phases().getFirst().role().isNode());
        for (ProcessTrace.Mark mark : process.trace().unpack()) {
          prints.put(mark.key(), new Print(mark, site));
        }
      }
    }
    // Keys are short, so two deltas may share one. Their marks then lie far apart, or go unused.
    ListMultimap<List<Integer>, Seen> seen = ArrayListMultimap.create();
    for (int i = 0; i < workers.size(); i++) {
      var worker = new Site(RunFolder.workerPart(i), run.inventory().workers().get(i), false);
      for (TracedDelta delta : workers.get(i).traced()) {
        seen.put(List.of(delta.key(), delta.author()), new Seen(delta, worker));
      }
    }
    var joined = new Journeys(run.scenario(), slackMicros);
    for (List<Seen> views : Multimaps.asMap(seen).values()) {
      List<Print> own = prints.get(views.getFirst().delta().key());
      joined.add(views, Multimaps.index(own, print -> print.mark().probe()));
    }
    return joined.journeys;
  }

  private void add(List<Seen> views, ListMultimap<Probe, Print> prints) {
    Seen typist =
        views.stream()
            .filter(view -> !view.delta().sentMicros().isEmpty())
            .findFirst()
            .orElse(views.getFirst());
    TracedDelta delta = typist.delta();
    for (long micros : delta.savedMicros()) {
      var back =
          new TracedDelta.Arrival(delta.domain(), delta.group(), delta.author(), 0, 1, micros);
      add(End.SAVED, typist, prints, back, typist.worker());
    }
    for (Seen view : views) {
      for (TracedDelta.Arrival arrival : view.delta().arrivals()) {
        End end = arrival.domain() == delta.domain() ? End.DELIVERED_LOCALLY : End.DELIVERED;
        add(end, typist, prints, arrival, view.worker());
      }
    }
  }

  private void add(
      End end,
      Seen typist,
      ListMultimap<Probe, Print> prints,
      TracedDelta.Arrival arrival,
      Site worker) {
    TracedDelta delta = typist.delta();
    var viewer =
        new Footprints.Viewer(arrival.domain(), arrival.viewer(), worker, arrival.micros());
    var footprints = new Footprints(prints, delta, run, viewer);
    long relayMicros =
        crossingMicros(delta.domain(), delta.host())
            + crossingMicros(delta.host(), arrival.domain());
    for (int action = arrival.firstAction(); action < delta.scheduledMicros().size(); action++) {
      journeys.add(
          new Journey(
              end,
              delta.group(),
              arrival.group(),
              arrival.weight(),
              delta.scheduledMicros().get(action),
              relayMicros,
              arrival.domain() == delta.host() ? 1 : 2,
              footprints.legs(action, typist.worker())));
    }
  }

  private long crossingMicros(int from, int to) {
    return from == to
        ? 0
        : Math.round(
            1000 * (Plan.linkDelayMs(scenario, from, to) + scenario.relay().jitterMs() / 2));
  }
}
