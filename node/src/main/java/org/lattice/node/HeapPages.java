package org.lattice.node;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.channels.FileChannel.MapMode.READ_ONLY;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Gets the memory that the heap is about to grow into. A virtual machine may take ten seconds to
 * find a GiB, and while the collector waits for that, so does every thread that allocates. On Linux
 * the heap is a file in memory, which fills from its start. Reading further on gives it its pages,
 * changes nothing in it, and holds nobody up. See journal/heaps-that-grow.md.
 */
final class HeapPages {
  private static final Path OPEN_FILES = Path.of("/proc/self/fd");
  private static final String HEAP_FILE = "/memfd:java_heap";
  private static final long PIECE_BYTES = 32 << 20;

  private HeapPages() {}

  /** Tells {@code reached} how far it has come. Without such a file it does nothing. */
  static void touch(long fromBytes, long toBytes, LongConsumer reached) throws IOException {
    Path file = find().orElse(null);
    if (file == null) {
      return;
    }
    try (FileChannel heap = FileChannel.open(file)) {
      long end = Math.min(toBytes, heap.size());
      for (long at = fromBytes; at < end; at += PIECE_BYTES) {
        long bytes = Math.min(PIECE_BYTES, end - at);
        enlarge(file, at, at + bytes, Duration.ZERO);
        try (Arena arena = Arena.ofConfined()) {
          heap.map(READ_ONLY, at, bytes, arena).load();
        }
        reached.accept(at + bytes);
      }
    }
  }

  /** Moves the heap that is in use to {@link HugePages}, with a rest after each. */
  static void enlarge(long bytes, Duration rest) throws IOException {
    find().ifPresent(file -> enlarge(file, 0, bytes, rest));
  }

  private static void enlarge(Path file, long fromBytes, long toBytes, Duration rest) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(jvm.getVMOption("UseTransparentHugePages").getValue())) {
      int descriptor = Integer.parseInt(file.getFileName().toString());
      for (long at = Math.ceilDiv(fromBytes, HugePages.BYTES) * HugePages.BYTES;
          at + HugePages.BYTES <= toBytes;
          at += HugePages.BYTES) {
        HugePages.ask(descriptor, at);
        sleepUninterruptibly(rest);
      }
    }
  }

  private static Optional<Path> find() throws IOException {
    if (!Files.isDirectory(OPEN_FILES)) {
      return Optional.empty();
    }
    try (Stream<Path> all = Files.list(OPEN_FILES)) {
      return all.filter(HeapPages::isHeap).findFirst();
    }
  }

  static boolean isHeap(Path file) {
    try {
      return Files.readSymbolicLink(file).toString().startsWith(HEAP_FILE);
    } catch (IOException _) {
      return false; // It has just been closed.
    }
  }
}
