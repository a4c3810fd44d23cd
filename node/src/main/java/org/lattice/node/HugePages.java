package org.lattice.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux to keep parts of a file in memory in huge pages. Nearly all that a keystroke reads has
 * left the caches, and with small pages so has the table that says where it is. The collector asks
 * in a way that Linux ignores for such files by default. See journal/the-large-domains-cpu.md.
 */
final class HugePages {
  static final long BYTES = 2 << 20;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;

  private static final MethodHandle MMAP =
      function("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = function("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      function("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private HugePages() {}

  /**
   * For the page at a multiple of {@link #BYTES}, whose contents stay as they are. A thread that
   * uses it meanwhile waits for the copy. The system may say no, as it does before Linux 6.1.
   */
  static void ask(int descriptor, long offset) {
    // Only a mapping at such a multiple can have one, and Java chooses no addresses.
    long room = call(MMAP, 0L, 2 * BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (room == MAP_FAILED) {
      return;
    }
    try {
      long page = Math.ceilDiv(room, BYTES) * BYTES;
      if (call(MMAP, page, BYTES, PROT_READ, MAP_SHARED_FIXED, descriptor, offset) != page) {
        return;
      }
      var _ = call(MADVISE, page, BYTES, MADV_HUGEPAGE);
      // A part of which nothing is in memory yet would be passed over.
      var _ = call(MADVISE, page, 1L, MADV_POPULATE_READ);
      var _ = call(MADVISE, page, BYTES, MADV_COLLAPSE);
    } finally {
      var _ = call(MUNMAP, room, 2 * BYTES);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... given) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, given));
  }

  private static long call(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library threw", e);
    }
  }
}
