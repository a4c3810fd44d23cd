package org.lattice.replication.scope;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's logs hold of their entries. For each use, a log may take as much as is left
 * free. So one alone gets half, and those that are stuck always leave the others something.
 */
public final class LogMemory {
  public static final long USUAL_BYTES = 64 << 20;

  /** Less than this is not counted, so typing never waits for other logs, or meets them here. */
  private static final long GRAIN_BYTES = 16 << 10;

  private final long unwrittenBytes;
  private final Map<Use, AtomicLong> held = new EnumMap<>(Use.class);

  public enum Use {
    /** On the way to this node's disk. */
    UNWRITTEN(1),
    /** On disk, and kept until they are applied. */
    UNAPPLIED(4),
    /** On the way to a follower. */
    UNACKNOWLEDGED(2);

    private final int divisor;

    Use(int divisor) {
      this.divisor = divisor;
    }
  }

  /** The other uses each get a part of that size besides. */
  public LogMemory(long unwrittenBytes) {
    this.unwrittenBytes = unwrittenBytes;
    for (Use use : Use.values()) {
      held.put(use, new AtomicLong());
    }
  }

  public long heldBytes(Use use) {
    return requireNonNull(held.get(use)).get();
  }

  /** What one holder has of a use. */
  public final class Share {
    private final AtomicLong all;
    private final long mostBytes;
    private volatile long counted;
    private boolean closed;

    Share(Use use) {
      all = requireNonNull(held.get(use));
      mostBytes = unwrittenBytes / use.divisor;
    }

    public void holds(long bytes) {
      long rounded = bytes / GRAIN_BYTES * GRAIN_BYTES;
      if (rounded != counted) {
        count(rounded);
      }
    }

    /** How much more it may take now. One entry may pass that, if it is positive. */
    public long roomBytes() {
      long room = (mostBytes - all.get() - counted) / 2;
      return counted == 0 ? Math.max(room, GRAIN_BYTES) : room;
    }

    public boolean isFull() {
      return counted > 0 && roomBytes() <= 0;
    }

    private synchronized void count(long bytes) {
      if (!closed) {
        all.addAndGet(bytes - counted);
        counted = bytes;
      }
    }

    /** On any thread. */
    synchronized void close() {
      count(0);
      closed = true;
    }
  }
}
