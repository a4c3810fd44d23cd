package org.lattice.load.machine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.lattice.load.measure.ClockError;
import org.lattice.load.measure.MachineResult.PhaseUse;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.NodeMetrics;
import org.lattice.load.measure.RelayUse;
import org.lattice.load.measure.Tick;
import org.lattice.load.measure.Tick.Owner;
import org.lattice.load.progress.RunClock;
import org.lattice.load.progress.Timeline;

/** What a machine's processes use in each phase. */
final class Meter {
  private static final long ANSWER_PATIENCE_MILLIS = 100;

  private static final long TICK_MICROS = 1_000_000;

  /** Where there are thousands of threads to read, ticks are longer. */
  private static final int TICK_PER_READING = 50;

  private record Answer(Role role, Optional<NodeMetrics> metrics) {}

  private record Reading(long cpuNanos, int life, CompletableFuture<Answer> answer) {}

  private record Mark(long wallMillis, RelayUse relay, Map<Child, Reading> readings) {}

  private final Processes processes;
  private final List<Mark> marks = new ArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final FutureTask<List<Tick>> ticking = new FutureTask<>(this::tick);
  private final RunClock clock;
  private final Timeline timeline;
  private ClockError clockError = ClockError.NONE;

  Meter(Processes processes, RunClock clock, Timeline timeline) {
    this.processes = processes;
    this.clock = clock;
    this.timeline = timeline;
  }

  /** Just before the warm-up. */
  void start() {
    Thread.ofPlatform().daemon().name("meter").start(ticking);
  }

  /** As the last phase ends. */
  void stop() {
    clockError = clock.error();
    stopped.countDown();
  }

  List<Tick> ticks() {
    return Futures.getUnchecked(ticking);
  }

  ClockError clockError() {
    return clockError;
  }

  private List<Tick> tick() throws IOException, InterruptedException {
    var ticks = new ArrayList<Tick>();
    var gauge = new Gauge(Path.of("/proc"), Cores.allowed(), clock.micros(), running());
    ThreadMXBean own = ManagementFactory.getThreadMXBean();
    long pauseMicros = TICK_MICROS;
    for (boolean last = false; !last; ) {
      last = stopped.await(pauseMicros, MICROSECONDS);
      long usedNanos = own.getCurrentThreadCpuTime();
      ticks.add(gauge.tick(clock.micros(), running()));
      long tookMicros = (own.getCurrentThreadCpuTime() - usedNanos) / 1000;
      pauseMicros = Math.max(TICK_MICROS, TICK_PER_READING * tookMicros);
    }
    return ticks;
  }

  /** By process id. */
  private Map<Long, Owner> running() {
    var owners = new HashMap<Child, Owner>();
    processes.nodes.forEach(node -> owners.put(node.child(), Owner.NODES));
    processes.standIns.forEach(each -> owners.put(each.child(), Owner.STAND_INS));
    processes.shards.forEach(shard -> owners.put(shard.child(), Owner.RELAY));
    processes.workers.forEach(worker -> owners.put(worker, Owner.LOAD));
    var running = new HashMap<>(Map.of(ProcessHandle.current().pid(), Owner.SUPERVISOR));
    owners.forEach(
        (child, owner) -> {
          if (child.process().isRunning()) {
            running.put(child.process().pid(), owner);
          }
        });
    return running;
  }

  /** Called at each boundary between phases. */
  void mark() throws IOException {
    long wallMillis = System.currentTimeMillis();
    var readings = new HashMap<Child, Reading>();
    for (Node node : processes.nodes) {
      readings.put(
          node.child(),
          read(
              node.child(),
              CompletableFuture.supplyAsync(() -> ask(node), Thread::startVirtualThread)));
    }
    processes.standIns.forEach(
        each -> readings.put(each.child(), read(each.child(), Role.STAND_INS)));
    processes.workers.forEach(worker -> readings.put(worker, read(worker, Role.LOAD)));
    RelayUse relay = RelayUse.NONE;
    for (Shard shard : processes.shards) {
      readings.put(shard.child(), read(shard.child(), Role.RELAY));
      relay = relay.plus(shard.use());
    }
    // The phase's faults wait for this, so slow answers are collected later.
    CompletableFuture.allOf(
            readings.values().stream().map(Reading::answer).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, ANSWER_PATIENCE_MILLIS, MILLISECONDS)
        .join();
    marks.add(new Mark(wallMillis, relay, readings));
  }

  private static Reading read(Child child, Role role) {
    return read(child, completedFuture(new Answer(role, Optional.empty())));
  }

  private static Reading read(Child child, CompletableFuture<Answer> answer) {
    return new Reading(child.process().cpuNanos(), child.lives(), answer);
  }

  private static Answer ask(Node node) {
    Optional<NodeMetrics> metrics = node.metrics();
    return new Answer(
        metrics
            .map(
                m ->
                    m.gauges().getOrDefault("lattice_leading", 0.0) > 0
                        ? Role.LEADER
                        : Role.FOLLOWER)
            .orElse(Role.UNKNOWN),
        metrics);
  }

  List<RelayUse> relayUse() {
    return IntStream.range(1, marks.size())
        .mapToObj(i -> marks.get(i).relay().minus(marks.get(i - 1).relay()))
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
      uses.add(
          new ProcessUse(
              child.name(),
              child.process().peakRssBytes(),
              phases,
              Marks.collect(work, child.name(), clock, timeline)));
    }
    return uses;
  }

  private static PhaseUse use(Child child, Mark from, Mark to, Pauses pauses) {
    Reading first = requireNonNull(from.readings().get(child));
    Reading last = requireNonNull(to.readings().get(child));
    DoubleSummaryStatistics paused = pauses.between(from.wallMillis(), to.wallMillis());
    return new PhaseUse(
        last.answer().join().role(),
        (last.cpuNanos() - first.cpuNanos()) / 1e9,
        paused.getSum(),
        Math.max(0, paused.getMax()),
        metrics(first, last).orElse(null));
  }

  /** Of a node that was restarted meanwhile, those of its last life. */
  private static Optional<NodeMetrics> metrics(Reading first, Reading last) {
    Optional<NodeMetrics> end = last.answer().join().metrics();
    return first.life() != last.life()
        ? end
        : first.answer().join().metrics().flatMap(start -> end.map(m -> m.since(start)));
  }
}
