package org.lattice.platform.meter;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongSupplier;
import org.lattice.platform.LruMap;

/**
 * A histogram of how long one stage of the work takes. Either record durations, or {@link #begin}
 * and {@link #end} each item, of which a sample is then timed.
 */
public final class Stage {
  /** The buckets' upper bounds. One more bucket takes the rest. */
  public static final ImmutableLongArray BOUNDS_MICROS =
      ImmutableLongArray.of(
          10,
          20,
          50,
          100,
          200,
          500,
          1_000,
          2_000,
          3_000,
          5_000,
          7_000,
          10_000,
          15_000,
          20_000,
          30_000,
          50_000,
          75_000,
          100_000,
          125_000,
          150_000,
          200_000,
          300_000,
          500_000,
          1_000_000,
          2_000_000,
          5_000_000,
          15_000_000,
          60_000_000);

  private static final int SAMPLE_ONE_IN = 16;

  /** Items that never end are forgotten, the oldest first. */
  private static final int MOST_BEGUN = 4096;

  private final LongSupplier clock;
  private final long[] buckets = new long[BOUNDS_MICROS.length() + 1];
  private final Map<Long, Long> begun = new LruMap<>(MOST_BEGUN);
  private long sumNanos;

  Stage(LongSupplier clock) {
    this.clock = clock;
  }

  public void record(long nanos) {
    int bucket = 0;
    while (bucket < BOUNDS_MICROS.length() && nanos > 1000 * BOUNDS_MICROS.get(bucket)) {
      bucket++;
    }
    buckets[bucket]++;
    sumNanos += nanos;
  }

  /**
   * An item enters the stage. Consecutive items should have consecutive keys, such as a writer's id
   * plus its delta's number. Beginning again changes nothing.
   */
  public void begin(long key) {
    if (key % SAMPLE_ONE_IN == 0) {
      begun.putIfAbsent(key, clock.getAsLong());
    }
  }

  /** Does nothing unless the item is being timed. */
  public void end(long key) {
    Long sinceNanos = key % SAMPLE_ONE_IN == 0 ? begun.remove(key) : null;
    if (sinceNanos != null) {
      record(clock.getAsLong() - sinceNanos);
    }
  }

  void add(Stage other) {
    Arrays.setAll(buckets, bucket -> buckets[bucket] + other.buckets[bucket]);
    sumNanos += other.sumNanos;
  }

  public long samplesIn(int bucket) {
    return buckets[bucket];
  }

  public long sumNanos() {
    return sumNanos;
  }
}
