package org.lattice.load.progress;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.LongSupplier;
import org.lattice.load.measure.ClockError;

/**
 * The board's clock, as read on this machine. The offset comes from the quickest recent exchange
 * with the board, so it is off by at most half that round trip, and it follows drift.
 */
public final class RunClock {
  private static final int WINDOW = 16;

  private record Reading(long roundTripMicros, long offsetMicros, long wallOffsetMillis) {}

  private final LongSupplier nanos;
  private final ArrayDeque<Reading> readings = new ArrayDeque<>();
  private volatile long offsetMicros;
  private long quickestMicros = Long.MAX_VALUE;
  private long firstOffsetMicros;
  private ClockError error = ClockError.NONE;

  RunClock(LongSupplier nanos) {
    this.nanos = nanos;
  }

  public long micros() {
    return localMicros() + offsetMicros;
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
    long roundTrip = localMicros() - reply.partMicros();
    if (readings.size() == WINDOW) {
      readings.removeFirst();
    }
    readings.add(
        new Reading(
            roundTrip,
            reply.runMicros() - (reply.partMicros() + roundTrip / 2),
            reply.wallMillis() - (System.currentTimeMillis() - roundTrip / 2000)));
    Reading best = Collections.min(readings, Comparator.comparingLong(Reading::roundTripMicros));
    // A busy machine makes every exchange slow, which is no reason to doubt a quicker, older one.
    if (best.roundTripMicros() / 2 <= quickestMicros
        || Math.abs(best.offsetMicros() - offsetMicros) > best.roundTripMicros() / 2) {
      offsetMicros = best.offsetMicros();
      quickestMicros = Math.min(quickestMicros, best.roundTripMicros());
    }
    error =
        error.worst(
            new ClockError(
                (best.roundTripMicros() / 2 + Math.abs(best.offsetMicros() - offsetMicros))
                    / 1000.0,
                Math.abs(offsetMicros - firstOffsetMicros) / 1000.0,
                (double) Math.abs(best.wallOffsetMillis())));
  }
}
