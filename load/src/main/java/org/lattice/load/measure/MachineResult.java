package org.lattice.load.measure;

import java.util.List;

/**
 * The file that a machine's supervisor leaves.
 *
 * @param relayBytes for each phase, what the domains sent to this machine's relay shards
 * @param crashes the nodes that ended by themselves, with the ends of their logs
 */
public record MachineResult(
    String run,
    List<ProcessUse> processes,
    List<Long> relayBytes,
    List<AppliedFault> faults,
    List<String> crashes) {

  public enum Role {
    LEADER,
    FOLLOWER,
    /** A node that was dead, paused or slow to answer. */
    UNKNOWN,
    RELAY,
    LOAD;

    public boolean isNode() {
      return this != RELAY && this != LOAD;
    }
  }

  public record ProcessUse(String name, long peakRssBytes, List<PhaseUse> phases) {}

  /**
   * What a process used in one phase.
   *
   * @param role as the phase ended
   * @param pausedMs how long the JVM stopped its threads, mostly to collect garbage
   */
  public record PhaseUse(Role role, double cpuSeconds, double pausedMs, double longestPauseMs) {}

  /** {@code target} is a process, or a domain for a fault of its link. */
  public record AppliedFault(long timeUs, String fault, String target) {}
}
