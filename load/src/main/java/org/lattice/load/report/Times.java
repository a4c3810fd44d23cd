package org.lattice.load.report;

import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.Latencies;

/** A summary of waits. A percentile that falls among the missing samples is null. */
public record Times(
    long samples,
    long missing,
    @Nullable Double p50Ms,
    @Nullable Double p99Ms,
    @Nullable Double p999Ms,
    @Nullable Double maxMs) {

  static Times of(Latencies waits) {
    return new Times(
        waits.samples(),
        waits.missing(),
        finite(waits.percentileMs(50)),
        finite(waits.percentileMs(99)),
        finite(waits.percentileMs(99.9)),
        finite(waits.percentileMs(100)));
  }

  private static @Nullable Double finite(double ms) {
    return Double.isFinite(ms) ? ms : null;
  }
}
