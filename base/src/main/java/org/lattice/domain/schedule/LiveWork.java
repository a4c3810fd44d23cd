package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.function.BooleanSupplier;
import org.lattice.platform.Loop;

/**
 * Work that someone waits for, done a few milliseconds at a time so that the log keeps committing.
 * A full loop has few turns, so a slice lasts as long as it had to wait.
 */
public final class LiveWork {
  private static final long SLICE_NANOS = 3 * MILLI;
  private static final long LONGEST_SLICE_NANOS = 40 * MILLI;

  private final Loop loop;
  private final BooleanSupplier step;
  private boolean requested;
  private long requestedNanos;

  /** The step returns whether it did anything. */
  public LiveWork(Loop loop, BooleanSupplier step) {
    this.loop = loop;
    this.step = step;
  }

  /** Has the step run until it does nothing. */
  public void request() {
    if (!requested) {
      requested = true;
      requestedNanos = loop.nanos();
      loop.execute(this::slice);
    }
  }

  private void slice() {
    long start = loop.nanos();
    long slice = Math.clamp(start - requestedNanos, SLICE_NANOS, LONGEST_SLICE_NANOS);
    boolean more;
    do {
      more = step.getAsBoolean();
    } while (more && loop.nanos() - start < slice);
    requested = false;
    if (more) {
      request();
    }
  }
}
