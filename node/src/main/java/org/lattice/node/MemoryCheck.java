package org.lattice.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/** A node that cannot fit would start, and be killed without a word once it has load. */
final class MemoryCheck {
  /** Sockets' buffers take up to 256 MiB, the store about 150, and code and threads the rest. */
  private static final long BESIDE_HEAP_MIB = 768;

  private MemoryCheck() {}

  /** Against the memory of the machine or the container, or the share that an option gives. */
  static void requireRoom() throws IOException {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long share = Long.parseLong(jvm.getVMOption("MaxRAM").getValue());
    long memoryMib = Math.min(share, system.getTotalMemorySize()) >> 20;
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    if (heapMib + BESIDE_HEAP_MIB > memoryMib) {
      throw new IOException(
          ("this node has %d MiB of memory, but needs %d MiB beside its heap of %d MiB. Give it"
                  + " more (1.5 GiB is enough to start), or lower any -Xms or -Xmx that you set.")
              .formatted(memoryMib, BESIDE_HEAP_MIB, heapMib));
    }
  }
}
