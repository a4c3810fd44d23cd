package org.lattice.load.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that a machine's supervisor leaves.
 *
 * @param cores how many the run could use here
 * @param nodeCores how many cores each node was pinned to; 0 if it was not
 * @param relay for each phase, what this machine's relay shards carried
 * @param drawn for each phase, from a key in one of this machine's pages until another showed it
 * @param hits for each of the scenario's faults in order, how many processes and links it hit here
 * @param crashes the nodes that ended by themselves, with the ends of their logs
 */
public record MachineResult(
    String run,
    String host,
    int cores,
    int nodeCores,
    List<ProcessUse> processes,
    List<Tick> ticks,
    ClockError clock,
    List<RelayUse> relay,
    List<Latencies> drawn,
    List<AppliedFault> faults,
    List<Integer> hits,
    List<String> crashes) {

  public enum Role {
    LEADER,
    FOLLOWER,
    /** A node that was dead, paused or slow to answer. */
    UNKNOWN,
    STAND_INS,
    RELAY,
    LOAD;

    public boolean isNode() {
      return this == LEADER || this == FOLLOWER || this == UNKNOWN;
    }
  }

  public record ProcessUse(
      String name, long peakRssBytes, List<PhaseUse> phases, ProcessTrace trace) {}

  /**
   * What a process used in one phase.
   *
   * @param role as the phase ended
   * @param pausedMs how long the JVM stopped its threads, mostly to collect garbage
   * @param metrics null for other processes than nodes, and for a node that did not answer
   */
  public record PhaseUse(
      Role role,
      double cpuSeconds,
      double pausedMs,
      double longestPauseMs,
      @Nullable NodeMetrics metrics) {}

  /** {@code target} is a process, or a domain for a fault of its link. */
  public record AppliedFault(long timeUs, String fault, String target) {}
}
