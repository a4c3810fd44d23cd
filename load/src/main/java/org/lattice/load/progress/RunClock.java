package org.lattice.load.progress;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.ClockError;

/** The board's clock, as read on this machine: in the middle of what {@link Offsets} allows. */
public final class RunClock {
  private final LongSupplier nanos;

  /** The offset that was in use from each time on this machine's clock. */
  private final NavigableMap<Long, Long> past = new TreeMap<>();

  private @Nullable Offsets offsets;
  private volatile long offsetMicros;
  private long firstOffsetMicros;
  private ClockError error = ClockError.NONE;

  RunClock(LongSupplier nanos) {
    this.nanos = nanos;
  }

  public long micros() {
    return localMicros() + offsetMicros;
  }

  /** The run's clock at an earlier {@link System#nanoTime} of any process on this machine. */
  public synchronized long microsAt(long machineNanos) {
    Map.Entry<Long, Long> then = past.floorEntry(machineNanos / 1000);
    return machineNanos / 1000 + (then == null ? offsetMicros : then.getValue());
  }

  public void sleepUntil(long micros) throws InterruptedException {
    // In short naps, because the offset moves meanwhile.
    for (long left = micros - micros(); left > 0; left = micros - micros()) {
      Thread.sleep(Duration.ofNanos(1000 * Math.min(left, 1_000_000)));
    }
  }

  /** The worst since {@link #forgetError}. */
  public synchronized ClockError error() {
    return error;
  }

  synchronized void forgetError() {
    error = ClockError.NONE;
    firstOffsetMicros = offsetMicros;
  }

  long localMicros() {
    return nanos.getAsLong() / 1000;
  }

  synchronized void adjust(Note.Time reply) {
    long now = localMicros();
    Offsets.Bounds fresh = Offsets.of(reply.partMicros(), reply.runMicros(), now);
    long used = offsets == null ? fresh.middle() : offsetMicros;
    if (offsets == null || !offsets.add(fresh)) {
      offsets = new Offsets(fresh);
    }
    offsetMicros = offsets.known().middle();
    past.put(now, offsetMicros);
    long wallAtBoardMillis = System.currentTimeMillis() - (micros() - reply.runMicros()) / 1000;
    error =
        error.worst(
            new ClockError(
                Math.round(offsets.known().farthestFrom(used)) / 1000.0,
                Math.abs(offsetMicros - firstOffsetMicros) / 1000.0,
                (double) Math.abs(reply.wallMillis() - wallAtBoardMillis)));
  }
}
