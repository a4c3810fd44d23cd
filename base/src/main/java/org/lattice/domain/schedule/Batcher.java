package org.lattice.domain.schedule;

import org.lattice.platform.Loop;

/**
 * Runs a flush at the end of the turn when idle, and at most once per gap when busy. Each flush
 * costs socket writes, so the gap bounds that cost however fast work arrives.
 */
public final class Batcher {
  private final Loop loop;
  private final int savedGaps;
  private final Runnable flush;
  private final Runnable run = this::run;
  private long gapNanos;
  private boolean requested;

  /** When the last flush counts as having run. */
  private long lastNanos;

  public Batcher(Loop loop, long gapNanos, Runnable flush) {
    this(loop, gapNanos, 0, flush);
  }

  /** Up to {@code savedGaps} gaps that went unused let later flushes run without waiting. */
  public Batcher(Loop loop, long gapNanos, int savedGaps, Runnable flush) {
    this.loop = loop;
    this.savedGaps = savedGaps;
    this.gapNanos = gapNanos;
    this.flush = flush;
    this.lastNanos = loop.nanos() - gapNanos;
  }

  public void setGapNanos(long nanos) {
    gapNanos = nanos;
  }

  public void request() {
    if (requested) {
      return;
    }
    requested = true;
    long wait = gapNanos == 0 ? 0 : lastNanos + gapNanos - loop.nanos();
    if (wait <= 0) {
      loop.execute(run);
    } else {
      loop.schedule(wait, run);
    }
  }

  private void run() {
    requested = false;
    long now = loop.nanos();
    lastNanos = now - Math.clamp(now - lastNanos - gapNanos, 0, savedGaps * gapNanos);
    flush.run();
  }
}
