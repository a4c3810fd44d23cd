package org.lattice.load.progress;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * When each phase began on the run's clock; the same in every part. The number of phases stands for
 * the end of typing. A time that is not known yet is {@link #UNKNOWN}.
 */
public final class Timeline {
  public static final long UNKNOWN = Long.MAX_VALUE;

  private final AtomicLongArray begins;
  private final AtomicLongArray faulted;

  public Timeline(int phases) {
    long[] unknown = new long[phases + 1];
    Arrays.fill(unknown, UNKNOWN);
    begins = new AtomicLongArray(unknown);
    faulted = new AtomicLongArray(unknown);
  }

  public int phases() {
    return begins.length() - 1;
  }

  public long beginMicros(int phase) {
    return begins.get(phase);
  }

  public long endMicros() {
    return begins.get(phases());
  }

  /** By this time every machine had applied the phase's faults. */
  public long faultedMicros(int phase) {
    return faulted.get(phase);
  }

  /** Times after the end belong to the last phase. */
  public int phaseAt(long micros) {
    int phase = 0;
    while (phase + 1 < phases() && begins.get(phase + 1) <= micros) {
      phase++;
    }
    return phase;
  }

  public void setBegin(int phase, long micros) {
    begins.set(phase, micros);
  }

  public void setFaulted(int phase, long micros) {
    faulted.set(phase, micros);
  }
}
