package org.lattice.load.machine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.scenario.Scenario.Group;
import org.lattice.load.scenario.Typing;

/**
 * A worker's JVM flags. Its stalls would count as the servers' latency, so it has the pauseless
 * collector and touches its heap before the run: a growing heap stalled it for seconds at a time.
 */
final class WorkerJvm {
  private static final long LEAST_MIB = 256;
  private static final long MOST_TOUCHED_MIB = 16 << 10;
  private static final long MOST_MIB = 24 << 10;
  private static final double MIB_PER_CLIENT = 0.1;

  /** Room for garbage, and for documents that every client in a hot conversation keeps. */
  private static final double MIB_PER_ACTION_A_SECOND = 4;

  private WorkerJvm() {}

  static List<String> flags(RunFolder run, double memoryShare) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long maxMib = Math.min(MOST_MIB, (long) (memoryShare * (memory >> 20)));
    double wantedMib = 0;
    for (Group group : run.scenario().groups()) {
      Typing typing = group.typing();
      double rate = 1 / (1 / typing.rate() + typing.pauseSeconds() / typing.burst());
      wantedMib += group.count() * (MIB_PER_CLIENT + rate * MIB_PER_ACTION_A_SECOND);
    }
    long shareMib = LEAST_MIB + (long) wantedMib / run.inventory().workers().size();
    long touchedMib = Math.min(shareMib, Math.min(MOST_TOUCHED_MIB, maxMib));
    return List.of(
        "-XX:+UseZGC",
        "-Xms" + touchedMib + "m",
        "-XX:SoftMaxHeapSize=" + touchedMib + "m",
        "-Xmx" + maxMib + "m",
        "-XX:+AlwaysPreTouch",
        // Compile untaken branches too. A fault takes many at once, for all of a thread's clients.
        "-XX:PerMethodTrapLimit=0",
        "-XX:PerBytecodeTrapLimit=0",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:+PerfDisableSharedMem",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.leakDetection.level=disabled");
  }
}
