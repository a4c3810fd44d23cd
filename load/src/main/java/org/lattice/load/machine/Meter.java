package org.lattice.load.machine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.lattice.load.measure.MachineResult.PhaseUse;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.MachineResult.Role;

/** What a machine's processes use in each phase. */
final class Meter {
  private static final long ROLE_PATIENCE_MILLIS = 100;

  private record Reading(long cpuNanos, CompletableFuture<Role> role) {}

  private record Mark(long wallMillis, long relayBytes, Map<Child, Reading> readings) {}

  private final Processes processes;
  private final List<Mark> marks = new ArrayList<>();

  Meter(Processes processes) {
    this.processes = processes;
  }

  /** Called at each boundary between phases. */
  void mark() throws IOException {
    long wallMillis = System.currentTimeMillis();
    List<CompletableFuture<Role>> roles =
        processes.nodes.stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(() -> roleOf(node), Thread::startVirtualThread))
            .toList();
    var readings = new HashMap<Child, Reading>();
    for (int i = 0; i < roles.size(); i++) {
      read(processes.nodes.get(i).child(), roles.get(i), readings);
    }
    long relayBytes = 0;
    for (Shard shard : processes.shards) {
      read(shard.child(), completedFuture(Role.RELAY), readings);
      relayBytes += shard.acceptedBytes();
    }
    processes.workers.forEach(worker -> read(worker, completedFuture(Role.LOAD), readings));
    // The phase's faults wait for this, so slow answers are collected later.
    CompletableFuture.allOf(roles.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, ROLE_PATIENCE_MILLIS, MILLISECONDS)
        .join();
    marks.add(new Mark(wallMillis, relayBytes, readings));
  }

  private static void read(
      Child child, CompletableFuture<Role> role, Map<Child, Reading> readings) {
    readings.put(child, new Reading(child.process().cpuNanos(), role));
  }

  private static Role roleOf(Node node) {
    OptionalLong term = node.leadingTerm();
    return term.isEmpty() ? Role.UNKNOWN : term.getAsLong() > 0 ? Role.LEADER : Role.FOLLOWER;
  }

  List<Long> relayBytes() {
    return IntStream.range(1, marks.size())
        .mapToObj(i -> marks.get(i).relayBytes() - marks.get(i - 1).relayBytes())
        .toList();
  }

  List<ProcessUse> uses(Path work) throws IOException {
    var uses = new ArrayList<ProcessUse>();
    for (Child child : processes.all()) {
      Pauses pauses = Pauses.read(work, child.name());
      List<PhaseUse> phases =
          IntStream.range(1, marks.size())
              .mapToObj(i -> use(child, marks.get(i - 1), marks.get(i), pauses))
              .toList();
      uses.add(new ProcessUse(child.name(), child.process().peakRssBytes(), phases));
    }
    return uses;
  }

  private static PhaseUse use(Child child, Mark from, Mark to, Pauses pauses) {
    Reading first = requireNonNull(from.readings().get(child));
    Reading last = requireNonNull(to.readings().get(child));
    DoubleSummaryStatistics paused = pauses.between(from.wallMillis(), to.wallMillis());
    return new PhaseUse(
        last.role().join(),
        (last.cpuNanos() - first.cpuNanos()) / 1e9,
        paused.getSum(),
        Math.max(0, paused.getMax()));
  }
}
