package org.lattice.node;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The size within which the collector tries to keep the heap. Garbage fills whatever it is given,
 * and a loop waits for each page that it is the first to touch. So the aim is within the heap that
 * has been touched, and a thread of its own touches more when the node needs it. See
 * journal/heaps-that-grow.md.
 */
final class HeapAim {
  private static final Logger LOG = LoggerFactory.getLogger(HeapAim.class);

  private static final String OPTION = "SoftMaxHeapSize";
  private static final Duration WATCH = Duration.ofSeconds(2);

  /** A node that has just started has more pressing work than moving its heap. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  /** A move takes about 2 ms, and holds up any thread that needs that page. */
  private static final Duration REST_AFTER_A_PAGE = Duration.ofMillis(20);

  /** Between these multiples of what is kept, the heap grows only while the collector is busy. */
  private static final int LEAST_TIMES_KEPT = 3;

  private static final int MOST_TIMES_KEPT = 12;
  private static final double BUSY_SHARE = 0.12;

  private final HotSpotDiagnosticMXBean jvm;
  private final GarbageCollectorMXBean minor;
  private final GarbageCollectorMXBean major;
  private final long mostBytes;

  private HeapAim(
      HotSpotDiagnosticMXBean jvm,
      GarbageCollectorMXBean minor,
      GarbageCollectorMXBean major,
      long mostBytes) {
    this.jvm = jvm;
    this.minor = minor;
    this.major = major;
    this.mostBytes = mostBytes;
  }

  /** {@code collecting} is the share of the time that young collections have lately taken. */
  static boolean isTooSmall(long bytes, long keptBytes, double collecting) {
    return bytes < (collecting > BUSY_SHARE ? MOST_TIMES_KEPT : LEAST_TIMES_KEPT) * keptBytes;
  }

  /**
   * A large heap takes seconds to collect, and a burst of work meanwhile passes the aim. So it has
   * a quarter more that is touched. See journal/what-bounds-a-backfill.md.
   */
  private static long withReserve(long aimBytes) {
    return aimBytes + aimBytes / 4;
  }

  /** A small last step would gain little. */
  private static boolean mayGrow(long bytes, long mostBytes) {
    return bytes + bytes / 2 < mostBytes;
  }

  /** The most that a heap may use without danger, if its aim can go from the one to the other. */
  static long safeBytes(long firstBytes, long mostBytes) {
    return mayGrow(firstBytes, mostBytes)
        ? withReserve(mostBytes)
        : Math.max(firstBytes, mostBytes);
  }

  /** Steers the aim, unless an option has set it. Returns {@link #safeBytes}. */
  static long steer(long mostBytes, LongSupplier loops) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption given = jvm.getVMOption(OPTION);
    if (given.getOrigin() != VMOption.Origin.DEFAULT
        && given.getOrigin() != VMOption.Origin.ERGONOMIC) {
      return Long.parseLong(given.getValue());
    }
    long first = Long.parseLong(jvm.getVMOption("InitialHeapSize").getValue());
    jvm.setVMOption(OPTION, Long.toString(first));
    Thread.ofPlatform().name("heap-pages").daemon().start(() -> enlargePages(first));
    collector("ZGC Major Cycles")
        .map(
            major ->
                new HeapAim(jvm, collector("ZGC Minor Cycles").orElseThrow(), major, mostBytes))
        .ifPresent(
            aim -> Thread.ofPlatform().name("heap").daemon().start(() -> aim.follow(first, loops)));
    return safeBytes(first, mostBytes);
  }

  private static void enlargePages(long bytes) {
    sleepUninterruptibly(SETTLING);
    try {
      HeapPages.enlarge(bytes, REST_AFTER_A_PAGE);
    } catch (IOException e) {
      LOG.warn("The heap keeps its small pages, which cost more time: {}", e.getMessage());
    }
  }

  private static Optional<GarbageCollectorMXBean> collector(String name) {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(collector -> collector.getName().equals(name))
        .findAny();
  }

  private void follow(long firstBytes, LongSupplier loops) {
    long keptBytes = 0;
    for (long bytes = firstBytes; mayGrow(bytes, mostBytes); ) {
      long before = minor.getCollectionTime();
      sleepUninterruptibly(WATCH);
      double collecting = (double) (minor.getCollectionTime() - before) / WATCH.toMillis();
      GcInfo last = major.getLastGcInfo();
      if (last != null) {
        MemoryUsage old = last.getMemoryUsageAfterGc().get("ZGC Old Generation");
        keptBytes = old == null ? 0 : old.getUsed();
      }
      // A domain that has split expects load, and growing takes seconds.
      if (bytes < loops.getAsLong() * firstBytes || isTooSmall(bytes, keptBytes, collecting)) {
        bytes = grow(bytes, 3 * bytes < mostBytes ? 2 * bytes : mostBytes);
      }
    }
  }

  /** The aim follows the pages. Returns the new one. */
  private long grow(long fromBytes, long toBytes) {
    try {
      HeapPages.touch(fromBytes, withReserve(toBytes), bytes -> aimAt(Math.min(bytes, toBytes)));
    } catch (IOException e) {
      LOG.warn("The heap grows untouched, which may delay keystrokes: {}", e.getMessage());
    }
    aimAt(toBytes);
    return toBytes;
  }

  private void aimAt(long bytes) {
    jvm.setVMOption(OPTION, Long.toString(bytes));
  }
}
