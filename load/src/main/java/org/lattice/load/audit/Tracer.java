package org.lattice.load.audit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.audit.Sampler.Viewer;
import org.lattice.load.measure.TracedDelta;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Plan;
import org.lattice.platform.meter.Sampling;

/** Keeps the clients' ends of the paths of one conversation's traced deltas. */
final class Tracer {
  private record Traced(long id, ClientPlan typist, TracedDelta seen) {}

  private final Plan plan;
  private final History history;
  private final Int2ObjectSortedMap<Traced> byVersion = new Int2ObjectRBTreeMap<>();

  /** By domain. */
  private final Multiset<Integer> viewers = HashMultiset.create();

  Tracer(Plan plan, History history) {
    this.plan = plan;
    this.history = history;
    plan.clientsOf(history.plan()).forEach(client -> viewers.add(client.domain()));
  }

  void follow(int version, long id, ClientPlan typist, List<Long> scheduledMicros) {
    var seen =
        new TracedDelta(
            Sampling.key(id),
            history.plan().host(),
            typist.domain(),
            typist.group(),
            Sampling.subject(typist.address()),
            scheduledMicros,
            new ArrayList<>(0),
            new ArrayList<>(0),
            new ArrayList<>(0));
    byVersion.put(version, new Traced(id, typist, seen));
  }

  void sent(Observation sent) {
    Traced traced = byVersion.get(history.versionOf(sent.detail(), sent.number()));
    if (traced != null) {
      traced.seen().sentMicros().add(sent.micros());
    }
  }

  void saved(Observation saved) {
    Traced traced = byVersion.get(saved.version());
    if (traced != null && traced.seen().savedMicros().isEmpty()) {
      traced.seen().savedMicros().add(saved.micros());
    }
  }

  /** The viewer's document went from one version to a later one. */
  void shown(Viewer viewer, int fromVersion, int toVersion, long micros) {
    ClientPlan client = viewer.client();
    if (byVersion.isEmpty() || !plan.isMeasured(client)) {
      return;
    }
    for (Traced traced : byVersion.subMap(fromVersion + 1, toVersion + 1).values()) {
      int crowd = viewers.count(client.domain());
      List<Long> scheduled = traced.seen().scheduledMicros();
      if (traced.typist().index() != client.index()
          && scheduled.getLast() >= viewer.sinceMicros()
          && Sampling.followsViewer(traced.id(), client.address(), crowd)) {
        traced
            .seen()
            .arrivals()
            .add(
                new TracedDelta.Arrival(
                    client.domain(),
                    client.group(),
                    Sampling.subject(client.address()),
                    (int) scheduled.stream().filter(at -> at < viewer.sinceMicros()).count(),
                    (float) (1 / Sampling.viewerShare(crowd)),
                    micros));
      }
    }
  }

  /** Those of which this worker's clients saw anything. */
  List<TracedDelta> seen() {
    return byVersion.values().stream()
        .map(Traced::seen)
        .filter(seen -> !seen.sentMicros().isEmpty() || !seen.arrivals().isEmpty())
        .toList();
  }
}
