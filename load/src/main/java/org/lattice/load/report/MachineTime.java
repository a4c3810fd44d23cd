package org.lattice.load.report;

import static org.lattice.load.report.Merge.round;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.lattice.load.measure.Tick;
import org.lattice.load.measure.Tick.Kind;
import org.lattice.load.measure.Tick.Owner;
import org.lattice.load.measure.Tick.Time;

/**
 * Where one machine's time went in part of a run. Figures are cores.
 *
 * @param own all of the run's processes
 * @param diskWait idle, with a thread waiting for a disk
 * @param diskBusy the share of the time that its busiest disk had work
 * @param otherWork of other processes, and of the kernel for none
 */
public record MachineTime(
    String machine,
    int cores,
    Threads own,
    double diskWait,
    double diskBusy,
    double stolen,
    double otherWork,
    double idle,
    Map<Owner, Map<Kind, Threads>> threads) {

  /** Time in the {@code kernel} is mostly sending. {@code waiting} is runnable, without a core. */
  public record Threads(double computing, double kernel, double waiting) {
    static Threads sum(Stream<Threads> all) {
      return all.reduce(
          new Threads(0, 0, 0),
          (a, b) ->
              new Threads(
                  round(a.computing + b.computing),
                  round(a.kernel + b.kernel),
                  round(a.waiting + b.waiting)));
    }

    double running() {
      return computing + kernel;
    }
  }

  private record Span(List<Tick> ticks, long fromMicros, long toMicros) {
    double cores(ToLongFunction<Tick> ms) {
      double sum =
          ticks.stream()
              .mapToDouble(tick -> tick.shareWithin(fromMicros, toMicros) * ms.applyAsLong(tick))
              .sum();
      return round(1000 * sum / Math.max(1, toMicros - fromMicros));
    }

    Threads threads(Owner owner, Kind kind) {
      return new Threads(
          cores(tick -> time(tick, owner, kind).computingMs()),
          cores(tick -> time(tick, owner, kind).kernelMs()),
          cores(tick -> time(tick, owner, kind).waitingMs()));
    }

    private static Time time(Tick tick, Owner owner, Kind kind) {
      return tick.threads().getOrDefault(owner, Map.of()).getOrDefault(kind, Time.NONE);
    }
  }

  static MachineTime of(
      String machine, int cores, List<Tick> ticks, long fromMicros, long toMicros) {
    var span = new Span(ticks, fromMicros, toMicros);
    var threads = new EnumMap<Owner, Map<Kind, Threads>>(Owner.class);
    for (Owner owner : Owner.values()) {
      if (ticks.stream().anyMatch(tick -> tick.threads().containsKey(owner))) {
        var kinds = new EnumMap<Kind, Threads>(Kind.class);
        Stream.of(Kind.values()).forEach(kind -> kinds.put(kind, span.threads(owner, kind)));
        threads.put(owner, kinds);
      }
    }
    Threads own = Threads.sum(threads.values().stream().flatMap(kinds -> kinds.values().stream()));
    double busy = span.cores(Tick::busyMs);
    double diskWait = span.cores(Tick::diskWaitMs);
    double stolen = span.cores(Tick::stolenMs);
    return new MachineTime(
        machine,
        cores,
        own,
        diskWait,
        span.cores(Tick::diskBusyMs),
        stolen,
        round(Math.max(0, busy - own.running())),
        round(Math.max(0, cores - Math.max(busy, own.running()) - diskWait - stolen)),
        threads);
  }
}
