package org.lattice.load.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.AuditedWaits;
import org.lattice.load.measure.Latencies;
import org.lattice.load.measure.TracedDelta;
import org.lattice.load.measure.WorkerResult.Delivered;
import org.lattice.load.progress.Timeline;

/** Delivery samples, by phase and pair of groups, and by second. One thread at a time. */
public final class Deliveries {
  private final Timeline timeline;
  private final int groups;
  private final @Nullable Latencies[] cells;
  private final @Nullable Latencies[] seconds;
  private final List<AuditedWaits> phases;
  private final List<TracedDelta> traced = new ArrayList<>();

  Deliveries(Timeline timeline, int groups) {
    this.timeline = timeline;
    this.groups = groups;
    phases = Stream.generate(AuditedWaits::empty).limit(timeline.phases()).toList();
    cells = new Latencies[timeline.phases() * groups * groups];
    seconds = new Latencies[1 + (int) ((timeline.endMicros() - timeline.beginMicros(0)) / 1e6)];
  }

  /** What {@link #cell} needs to know of an action. It is worked out once, not for each viewer. */
  int row(long scheduledMicros, int typistGroup) {
    return (timeline.phaseAt(scheduledMicros) * groups + typistGroup) * groups;
  }

  void arrived(int row, int viewerGroup, long scheduledMicros, long micros) {
    cell(row + viewerGroup).record(micros - scheduledMicros);
    second(scheduledMicros).record(micros - scheduledMicros);
  }

  void missing(int row, int viewerGroup, long scheduledMicros) {
    cell(row + viewerGroup).recordMissing();
    second(scheduledMicros).recordMissing();
  }

  AuditedWaits at(long micros) {
    return phases.get(timeline.phaseAt(micros));
  }

  public List<TracedDelta> traced() {
    return traced;
  }

  public List<AuditedWaits> byPhase() {
    return phases;
  }

  private Latencies cell(int index) {
    Latencies cell = cells[index];
    if (cell == null) {
      cell = new Latencies();
      cells[index] = cell;
    }
    return cell;
  }

  private Latencies second(long micros) {
    int index = Math.clamp((micros - timeline.beginMicros(0)) / 1_000_000, 0, seconds.length - 1);
    Latencies second = seconds[index];
    if (second == null) {
      second = Latencies.coarse();
      seconds[index] = second;
    }
    return second;
  }

  void add(Deliveries other) {
    traced.addAll(other.traced);
    for (int phase = 0; phase < phases.size(); phase++) {
      phases.get(phase).add(other.phases.get(phase));
    }
    for (Delivered delivered : other.byGroups()) {
      cell((delivered.phase() * groups + delivered.typists()) * groups + delivered.viewers())
          .add(delivered.latencies());
    }
    other
        .bySecond()
        .forEach((i, samples) -> second(timeline.beginMicros(0) + i * 1_000_000L).add(samples));
  }

  public List<Delivered> byGroups() {
    var all = new ArrayList<Delivered>();
    present(cells)
        .forEach(
            (i, cell) ->
                all.add(new Delivered(i / groups / groups, i / groups % groups, i % groups, cell)));
    return all;
  }

  public Map<Integer, Latencies> bySecond() {
    return present(seconds);
  }

  private static Map<Integer, Latencies> present(@Nullable Latencies[] slots) {
    var present = new TreeMap<Integer, Latencies>();
    for (int i = 0; i < slots.length; i++) {
      Latencies slot = slots[i];
      if (slot != null) {
        present.put(i, slot);
      }
    }
    return present;
  }
}
