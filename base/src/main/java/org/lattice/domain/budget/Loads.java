package org.lattice.domain.budget;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Map;
import org.lattice.platform.Loop;

/**
 * Paces how fast each account loads or encodes large documents. Each holds the loop, and one that
 * follows another without a pause would delay everyone's keystrokes.
 */
public final class Loads {
  /** A lighter document loads in about a millisecond. */
  public static final long LARGE_BYTES = 1 << 20;

  private static final long BYTES_PER_SECOND = 128 << 20;
  private static final long BURST_NANOS = SECOND / 8;
  static final int MOST_ACCOUNTS = 4096;

  private final Loop loop;
  private final Map<String, Long> nextNanos;

  /** Those of one name count together, over all of a node's shards. */
  public Loads(Loop loop, Commons commons, String name) {
    this.loop = loop;
    this.nextNanos = commons.nextLoads(name);
  }

  /** Whether the account may load a document of this weight now. If so, it is counted. */
  public boolean take(String account, long weight) {
    if (weight < LARGE_BYTES) {
      return true;
    }
    long now = loop.nanos();
    synchronized (nextNanos) {
      long ahead = Math.max(0, nextNanos.getOrDefault(account, now) - now);
      if (ahead > BURST_NANOS) {
        return false;
      }
      nextNanos.put(account, now + ahead + weight * SECOND / BYTES_PER_SECOND);
      return true;
    }
  }
}
