package org.lattice.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.channels.FileChannel.MapMode.READ_ONLY;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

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
  private static final int MADV_HUGEPAGE = 14;

  private HeapPages() {}

  /** Tells {@code reached} how far it has come. Without such a file it does nothing. */
  static void touch(long fromBytes, long toBytes, LongConsumer reached) throws IOException {
    if (!Files.isDirectory(OPEN_FILES)) {
      return;
    }
    try (DirectoryStream<Path> all = Files.newDirectoryStream(OPEN_FILES)) {
      for (Path file : all) {
        if (isHeap(file)) {
          touch(file, fromBytes, toBytes, reached);
          return;
        }
      }
    }
  }

  static boolean isHeap(Path file) {
    try {
      return Files.readSymbolicLink(file).toString().startsWith(HEAP_FILE);
    } catch (IOException _) {
      return false; // It has just been closed.
    }
  }

  private static void touch(Path file, long fromBytes, long toBytes, LongConsumer reached)
      throws IOException {
    MethodHandle advise = madvise();
    try (FileChannel heap = FileChannel.open(file)) {
      long end = Math.min(toBytes, heap.size());
      for (long at = fromBytes; at < end; at += PIECE_BYTES) {
        long bytes = Math.min(PIECE_BYTES, end - at);
        try (Arena arena = Arena.ofConfined()) {
          MemorySegment piece = heap.map(READ_ONLY, at, bytes, arena);
          askForHugePages(advise, piece);
          piece.load();
        }
        reached.accept(at + bytes);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle madvise() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("madvise"),
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  }

  /** As the collector would have. A system that has none says no. */
  private static void askForHugePages(MethodHandle advise, MemorySegment piece) {
    try {
      var _ = (int) advise.invokeExact(piece, piece.byteSize(), MADV_HUGEPAGE);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library threw", e);
    }
  }
}
