package org.lattice.load.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import org.lattice.load.scenario.Range;

/** A named stream of random draws: SplitMix64, seeded as scenarios/FORMAT.md says. */
public final class Draws {
  private long state;

  Draws(long state) {
    this.state = state;
  }

  public static Draws of(long seed, String stream) {
    byte[] digest = Hashing.sha256().hashString(seed + "/" + stream, UTF_8).asBytes();
    return new Draws(Longs.fromByteArray(digest));
  }

  /** From 0 up to, but not including, 1. */
  public double next() {
    state += 0x9e3779b97f4a7c15L;
    return (mix(state) >>> 11) * 0x1p-53;
  }

  public int choose(Range range) {
    return range.low() + pick(next(), range.size());
  }

  /** The candidate that draw {@code u} chooses among {@code count} of equal weight. */
  public static int pick(double u, int count) {
    return (int) (u * count);
  }

  /** SplitMix64's output function. */
  public static long mix(long z) {
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  long state() {
    return state;
  }
}
