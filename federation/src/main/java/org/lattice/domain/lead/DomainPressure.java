package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.lattice.domain.schedule.Pressure;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/** The highest {@link Pressure} among a domain's nodes. Each of them applies every change. */
final class DomainPressure {
  /** A sibling that has stopped repeating its pressure may have failed. */
  private static final long MEMORY_NANOS = SECOND;

  private final Loop loop;
  private final Pressure own;
  private final Map<Integer, Heard> siblings = new HashMap<>();

  private record Heard(int millis, long nanos) {}

  DomainPressure(Loop loop, ReplicatedLog log, LongSupplier queueNanos, IntConsumer tellSiblings) {
    this.loop = loop;
    this.own = new Pressure(loop, queueNanos, log::barrier, tellSiblings);
  }

  void heard(int sibling, int millis) {
    if (millis == 0) {
      siblings.remove(sibling);
    } else {
      siblings.put(sibling, new Heard(millis, loop.nanos()));
    }
  }

  int gatherMillis() {
    int millis = own.gatherMillis();
    if (!siblings.isEmpty()) {
      siblings.values().removeIf(heard -> loop.nanos() - heard.nanos() > MEMORY_NANOS);
      for (Heard heard : siblings.values()) {
        millis = Math.max(millis, heard.millis());
      }
    }
    return millis;
  }
}
