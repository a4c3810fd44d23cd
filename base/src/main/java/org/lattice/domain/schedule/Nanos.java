package org.lattice.domain.schedule;

/** Units for durations, which are nanoseconds everywhere. */
public final class Nanos {
  public static final long MICRO = 1_000;
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private Nanos() {}

  /** A wait that doubles with each attempt, up to a ceiling. */
  public static long backoff(long first, int attempts, long ceiling) {
    return Math.min(first << Math.min(attempts, 20), Math.max(first, ceiling));
  }
}
