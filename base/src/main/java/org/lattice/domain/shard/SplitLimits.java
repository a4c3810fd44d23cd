package org.lattice.domain.shard;

/**
 * When a domain splits by itself. See journal/splitting-by-itself.md.
 *
 * @param mostBytes of one shard's store
 * @param leastEditsPerSecond a shard with fewer is not busy because of them
 */
public record SplitLimits(long mostBytes, int leastEditsPerSecond) {
  /**
   * The size is rebuilt in five minutes at 1 Gbit/s. The rate is a tenth of what a thread holds.
   */
  public static final SplitLimits USUAL = new SplitLimits(32L << 30, 2000);

  public static final SplitLimits NEVER = new SplitLimits(Long.MAX_VALUE, Integer.MAX_VALUE);
}
