package org.lattice.load.measure;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import java.util.Map;

/**
 * Where a machine's time went, for about a second. Times are milliseconds, summed over the cores
 * that the run may use.
 *
 * @param busyMs whoever's work it was
 * @param diskWaitMs idle, with a thread waiting for a disk
 * @param diskBusyMs how long its busiest disk had work
 * @param stolenMs kept from a virtual machine by its host
 * @param threads those of the run's own processes
 */
public record Tick(
    long fromMicros,
    long toMicros,
    long busyMs,
    long diskWaitMs,
    long diskBusyMs,
    long stolenMs,
    Map<Owner, Map<Kind, Time>> threads) {

  /** Whose a thread is. */
  public enum Owner {
    NODES,
    STAND_INS,
    RELAY,
    LOAD,
    SUPERVISOR
  }

  /** What a thread is for. */
  public enum Kind {
    LOOPS,
    SOCKETS,
    PACKETS,
    DISK,
    GC,
    JIT,
    OTHERS
  }

  /** {@code waitingMs} is runnable, but without a core. */
  @JsonFormat(shape = Shape.ARRAY)
  public record Time(long computingMs, long kernelMs, long waitingMs) {
    public static final Time NONE = new Time(0, 0, 0);

    public Time plus(Time other) {
      return new Time(
          computingMs + other.computingMs, kernelMs + other.kernelMs, waitingMs + other.waitingMs);
    }

    public Time minus(Time other) {
      return new Time(
          computingMs - other.computingMs, kernelMs - other.kernelMs, waitingMs - other.waitingMs);
    }
  }

  /** The share of it that lies between two times. */
  public double shareWithin(long beginMicros, long endMicros) {
    long overlap = Math.min(toMicros, endMicros) - Math.max(fromMicros, beginMicros);
    return overlap <= 0 ? 0 : (double) overlap / (toMicros - fromMicros);
  }
}
