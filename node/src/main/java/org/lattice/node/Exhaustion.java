package org.lattice.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a node whose heap stays full. The collector throws only when it can free nothing at all.
 * Short of that, the node crawls: too slow to serve, and still able to keep its leadership.
 */
final class Exhaustion {
  private static final double FULL = 0.92;

  /** The first may have begun before the heap filled. */
  private static final int COLLECTIONS = 3;

  private static final long WATCH_NANOS = MILLISECONDS.toNanos(100);

  /** The status of -XX:+ExitOnOutOfMemoryError. */
  private static final int STATUS = 3;

  private static final byte[] LAST_WORDS =
      "Terminating: the heap is still full after whole collections\n".getBytes(UTF_8);

  private long collectionsWithRoom;

  /** Takes the used part of the heap, and how many whole collections have ended so far. */
  boolean isReached(double used, long collections) {
    if (used < FULL) {
      collectionsWithRoom = collections;
    }
    return collections - collectionsWithRoom >= COLLECTIONS;
  }

  /** On a thread that allocates nothing, since one that did would wait for the collector too. */
  static void watch() {
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
        .forEach(
            major -> Thread.ofPlatform().name("exhaustion").daemon().start(() -> watch(major)));
  }

  private static void watch(GarbageCollectorMXBean major) {
    Runtime runtime = Runtime.getRuntime();
    Exhaustion exhaustion = new Exhaustion();
    double most = (double) runtime.maxMemory();
    while (!exhaustion.isReached(
        (double) (runtime.totalMemory() - runtime.freeMemory()) / most,
        major.getCollectionCount())) {
      LockSupport.parkNanos(WATCH_NANOS);
    }
    System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
    runtime.halt(STATUS);
  }
}
