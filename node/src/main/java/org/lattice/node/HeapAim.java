package org.lattice.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import org.lattice.platform.Loop;

/**
 * The size within which the collector tries to keep the heap. Garbage fills whatever it is given,
 * and the loop waits for each page that is touched for the first time. So the aim starts at the
 * heap that was touched before serving, and rises slowly, and only for what the node keeps. See
 * journal/heaps-that-grow.md.
 */
final class HeapAim {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final int TIMES_KEPT = 4;

  /** On a virtual machine, touching this takes up to 60 ms. */
  private static final long BYTES_PER_SECOND = 16 << 20;

  private final long mostBytes;
  private long bytes;

  HeapAim(long firstBytes, long mostBytes) {
    this.bytes = firstBytes;
    this.mostBytes = mostBytes;
  }

  /** Called once a second. Returns the aim, which never falls. */
  long next(long keptBytes, long touchedBytes) {
    long wanted = Math.min(TIMES_KEPT * keptBytes, mostBytes);
    bytes = Math.max(bytes, Math.min(wanted, Math.max(touchedBytes, bytes + BYTES_PER_SECOND)));
    return bytes;
  }

  /** Steers the aim, unless an option has set it. Returns the most that it can become. */
  static long steer(Loop loop, long mostBytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption given = jvm.getVMOption(OPTION);
    if (given.getOrigin() != VMOption.Origin.DEFAULT
        && given.getOrigin() != VMOption.Origin.ERGONOMIC) {
      return Long.parseLong(given.getValue());
    }
    long first = Long.parseLong(jvm.getVMOption("InitialHeapSize").getValue());
    jvm.setVMOption(OPTION, Long.toString(first));
    var aim = new HeapAim(first, mostBytes);
    ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
        .forEach(major -> loop.execute(() -> aim.follow(loop, jvm, major)));
    return Math.max(first, mostBytes);
  }

  private void follow(Loop loop, HotSpotDiagnosticMXBean jvm, GarbageCollectorMXBean major) {
    GcInfo last = major.getLastGcInfo();
    MemoryUsage kept = last == null ? null : last.getMemoryUsageAfterGc().get("ZGC Old Generation");
    if (kept != null) {
      long aim = next(kept.getUsed(), Runtime.getRuntime().totalMemory());
      jvm.setVMOption(OPTION, Long.toString(aim));
    }
    if (bytes < mostBytes) {
      loop.schedule(SECONDS.toNanos(1), () -> follow(loop, jvm, major));
    }
  }
}
