package org.lattice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.lattice.platform.Loop;

/**
 * Keeps the heap from filling. The collector works in the loop's gaps, and a loop without any would
 * end by waiting a second for a whole collection. So the collector aims at a soft limit, and the
 * further the heap is past it, the longer the loop rests between turns.
 */
final class Headroom {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(100);
  private static final long WORK_NANOS = MILLISECONDS.toNanos(4);

  /** Well within what siblings and clients wait for this node. */
  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(50);

  /** With the heap full. Halfway there, the loop rests twice as long as it works. */
  private static final double MOST_REST_PER_WORK = 4;

  record Heap(LongSupplier usedBytes, long softBytes, long hardBytes) {}

  private final Loop loop;
  private final Heap heap;
  private final LongConsumer rest;
  private long workingSinceNanos;

  Headroom(Loop loop, Heap heap, LongConsumer rest) {
    this.loop = loop;
    this.heap = heap;
    this.rest = rest;
  }

  /**
   * Unless an option has set the soft limit, it is the first heap, or two thirds of the largest.
   */
  static void keep(Loop loop) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    Runtime runtime = Runtime.getRuntime();
    long hard = runtime.maxMemory();
    VMOption.Origin origin = jvm.getVMOption(SOFT_LIMIT).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      long soft = Math.clamp(bytes(jvm, "InitialHeapSize"), hard / 3 * 2, hard);
      jvm.setVMOption(SOFT_LIMIT, Long.toString(soft));
    }
    // Nodes that share a machine have a low soft limit, and are in no danger just above it.
    long soft = Math.max(bytes(jvm, SOFT_LIMIT), hard / 3 * 2);
    if (soft < hard) {
      var heap = new Heap(() -> runtime.totalMemory() - runtime.freeMemory(), soft, hard);
      loop.execute(new Headroom(loop, heap, LockSupport::parkNanos)::watch);
    }
  }

  private static long bytes(HotSpotDiagnosticMXBean jvm, String option) {
    return Long.parseLong(jvm.getVMOption(option).getValue());
  }

  void watch() {
    if (excess() > 0) {
      work();
    } else {
      loop.schedule(WATCH_NANOS, this::watch);
    }
  }

  private void work() {
    workingSinceNanos = loop.nanos();
    loop.schedule(WORK_NANOS, this::rest);
  }

  private void rest() {
    double nanos = (loop.nanos() - workingSinceNanos) * MOST_REST_PER_WORK * excess();
    if (nanos > 0) {
      rest.accept(Math.min((long) nanos, LONGEST_REST_NANOS));
    }
    watch();
  }

  /** 0 at the soft limit, and 1 at the hard one. */
  private double excess() {
    return (double) (heap.usedBytes().getAsLong() - heap.softBytes())
        / (heap.hardBytes() - heap.softBytes());
  }
}
