package org.lattice.platform.meter;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * What the logic on one loop counts and times. A meter is made when it is first named, lasts as
 * long as the loop, and appears in {@code /metrics} and the load tool's report without more ado.
 * Names are constants in snake case. Any thread may name one, since a shard is equipped on another
 * than the loop that it will share. Nothing decides anything by a meter.
 */
public final class Meters {
  private final LongSupplier clock;
  private final Trace trace;
  private final Map<String, Stage> stages = new ConcurrentHashMap<>();
  private final Map<String, QueueMeter> queues = new ConcurrentHashMap<>();
  private final Map<String, Counter> counters = new ConcurrentHashMap<>();

  /** {@code clock} gives nanoseconds. */
  public Meters(LongSupplier clock) {
    this(clock, Trace.off());
  }

  public Meters(LongSupplier clock, Trace trace) {
    this.clock = clock;
    this.trace = trace;
  }

  public Trace trace() {
    return trace;
  }

  public Stage stage(String name) {
    Stage stage = stages.get(name);
    if (stage == null) {
      stage = stages.computeIfAbsent(name, _ -> new Stage(clock));
    }
    return stage;
  }

  public QueueMeter queue(String name) {
    return queues.computeIfAbsent(name, _ -> new QueueMeter());
  }

  /** It is exported as {@code lattice_NAME_total}, with {@code help} as its description. */
  public Counter counter(String name, String help) {
    return counters.computeIfAbsent(name, _ -> new Counter(help));
  }

  /** Adds another loop's figures, with some of its stages. On that loop, and to a spare copy. */
  public Meters add(Meters other, Predicate<String> stagesTaken) {
    other.stages.forEach(
        (name, stage) -> {
          if (stagesTaken.test(name)) {
            stage(name).add(stage);
          }
        });
    other.queues.forEach((name, queue) -> queue(name).add(queue));
    other.counters.forEach((name, counter) -> counter(name, counter.help()).add(counter.value()));
    return this;
  }

  public Map<String, Stage> stages() {
    return ImmutableSortedMap.copyOf(stages);
  }

  public Map<String, QueueMeter> queues() {
    return ImmutableSortedMap.copyOf(queues);
  }

  public Map<String, Counter> counters() {
    return ImmutableSortedMap.copyOf(counters);
  }
}
