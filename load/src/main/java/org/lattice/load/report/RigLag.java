package org.lattice.load.report;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.MachineResult.ProcessUse;
import org.lattice.load.measure.MachineResult.Role;
import org.lattice.load.measure.Tick;

/**
 * The seconds in which each worker, each process of stand-ins and the relay lagged: its timers ran
 * late, or its machine's host took the cores. A real node never counts, however it fared.
 */
final class RigLag {
  /** Of a machine's cores. */
  private static final double MOST_STOLEN = 0.25;

  private static final long SECOND_MICROS = 1_000_000;

  /** By the name of its {@link Site}. */
  private final SetMultimap<String, Long> seconds;

  RigLag(SetMultimap<String, Long> seconds) {
    this.seconds = seconds;
  }

  static RigLag of(List<MachineResult> machines) {
    SetMultimap<String, Long> seconds = HashMultimap.create();
    for (MachineResult machine : machines) {
      for (ProcessUse process : machine.processes()) {
        Role role = process.phases().getFirst().role();
        if (!role.isNode()) {
          Set<Long> late = seconds.get(role == Role.RELAY ? Site.RELAY.process() : process.name());
          late.addAll(process.trace().lateSeconds());
          machine.ticks().stream()
              .filter(tick -> isRobbed(tick, machine.cores()))
              .forEach(tick -> secondsOf(tick.fromMicros(), tick.toMicros()).forEach(late::add));
        }
      }
    }
    return new RigLag(seconds);
  }

  /**
   * Only the beginning and the end of each part in the rig count. Otherwise the longer a real node
   * kept a sample waiting, the likelier it would be left out.
   */
  boolean met(Journey journey) {
    for (Journey.Leg leg : journey.legs()) {
      Set<Long> late = seconds.get(leg.site().process());
      if (late.contains(leg.fromMicros() / SECOND_MICROS)
          || late.contains(leg.toMicros() / SECOND_MICROS)) {
        return true;
      }
    }
    return false;
  }

  /** Of the seconds between two times. */
  double share(String process, long fromMicros, long toMicros) {
    Set<Long> late = seconds.get(process);
    return secondsOf(fromMicros, toMicros)
        .map(second -> late.contains(second) ? 1 : 0)
        .average()
        .orElse(0);
  }

  private static boolean isRobbed(Tick tick, int cores) {
    return 1000.0 * tick.stolenMs() > MOST_STOLEN * cores * (tick.toMicros() - tick.fromMicros());
  }

  private static LongStream secondsOf(long fromMicros, long toMicros) {
    return LongStream.rangeClosed(fromMicros / SECOND_MICROS, toMicros / SECOND_MICROS);
  }
}
