package org.lattice.load.machine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.plan.Plan;
import org.lattice.node.launch.JvmOptions;

/**
 * The JVM flags of workers and stand-ins. Their stalls would count as the servers' latency, so they
 * have the pauseless collector and touch their heaps before the run: a growing heap stalled them
 * for seconds at a time.
 */
final class ToolJvm {
  private static final long LEAST_MIB = 256;
  private static final long MOST_TOUCHED_MIB = 16 << 10;
  private static final long MOST_MIB = 24 << 10;
  private static final double MIB_PER_CLIENT = 0.15;

  /** For each client that has the conversation open, and as much again for garbage. */
  private static final double MIB_PER_PARTICIPANT = 60.0 / (1 << 20);

  /** Every worker holds the whole plan. */
  private static final double MIB_PER_CONVERSATION = 0.001;

  /** Room for garbage, and for documents that every client in a hot conversation keeps. */
  private static final double MIB_PER_ACTION_A_SECOND = 4;

  /** The typists of a focused run have few viewers each. */
  private static final double FOCUSED_SHARE = 0.06;

  private static final long MIB_PER_STAND_IN = 64;

  /** Where there are hundreds, most are nearly idle. */
  private static final long MOST_MIB_FOR_STAND_INS = 2048;

  private static final double STAND_IN_MIB_PER_ACTION_A_SECOND = 0.125;

  /** A copy that has just changed takes about 2.7 KB. The rest is for garbage. */
  private static final double MIB_PER_COPY = 0.006;

  private ToolJvm() {}

  static List<String> forStandIns(
      RunFolder run, Plan plan, List<Integer> domains, double memoryShare) {
    Set<Integer> own = Set.copyOf(domains);
    long copies =
        plan.conversations().stream()
            .mapToLong(
                conversation -> conversation.members().stream().filter(own::contains).count())
            .sum();
    double actions = run.scenario().actionsPerSecond() / run.inventory().standIns().size();
    long wantedMib =
        Math.min(domains.size() * MIB_PER_STAND_IN, MOST_MIB_FOR_STAND_INS)
            + (long) (copies * MIB_PER_COPY)
            + (long) (actions * STAND_IN_MIB_PER_ACTION_A_SECOND);
    var flags = new ArrayList<>(flags(wantedMib, memoryShare));
    flags.addAll(JvmOptions.inherited());
    // As in node.options: a node's profile is flat, and the full compiler would never be done.
    flags.addAll(
        List.of(
            "-XX:FreqInlineSize=60",
            "-XX:MaxInlineLevel=6",
            "-XX:InlineSmallCode=800",
            "-XX:-DoEscapeAnalysis",
            "-XX:Tier4InvocationThreshold=300",
            "-XX:Tier4MinInvocationThreshold=60",
            "-XX:Tier4CompileThreshold=600",
            "-XX:Tier4BackEdgeThreshold=15000"));
    return flags;
  }

  static List<String> forWorker(RunFolder run, Plan plan, double memoryShare) {
    double kept = run.scenario().domains().standIns().isEmpty() ? 1 : FOCUSED_SHARE;
    double allMib =
        plan.clients().size() * MIB_PER_CLIENT
            + participantsHeld(plan) * MIB_PER_PARTICIPANT
            + kept * run.scenario().actionsPerSecond() * MIB_PER_ACTION_A_SECOND;
    long shareMib =
        (long)
            (allMib / run.inventory().workers().size()
                + plan.conversations().size() * MIB_PER_CONVERSATION);
    var flags = new ArrayList<>(flags(shareMib, memoryShare));
    // Compile untaken branches too. A fault takes many at once, for all of a thread's clients.
    flags.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
    return flags;
  }

  private static double participantsHeld(Plan plan) {
    return plan.conversations().stream()
        .filter(conversation -> !conversation.set().throughGroups())
        .mapToDouble(conversation -> Math.pow(plan.clientsOf(conversation).size(), 2))
        .sum();
  }

  private static List<String> flags(long wantedMib, double memoryShare) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long maxMib = Math.min(MOST_MIB, (long) (memoryShare * (memory >> 20)));
    long touchedMib = Math.min(LEAST_MIB + wantedMib, Math.min(MOST_TOUCHED_MIB, maxMib));
    return List.of(
        "-XX:+UseZGC",
        "-Xms" + touchedMib + "m",
        "-XX:SoftMaxHeapSize=" + touchedMib + "m",
        "-Xmx" + maxMib + "m",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseTransparentHugePages",
        "-Xlog:pagesize=off",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:+PerfDisableSharedMem",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.leakDetection.level=disabled");
  }
}
