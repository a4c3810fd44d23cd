package org.lattice.load.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one phase's time went.
 *
 * @param waits by kind of sample, as {@code delivered}
 * @param finish null unless domains were waited for
 * @param machines in a catch-up phase, until nine tenths of the domains had caught up
 */
public record Explanation(
    double quickestCommitMs,
    Map<String, Breakdown> waits,
    List<Group> groups,
    @Nullable Finish finish,
    List<MachineTime> machines,
    List<Lag> lag) {

  /** One kind of sample, from one group's typists to one group's viewers. */
  public record Group(String samples, String typists, String viewers, Breakdown waits) {}

  /**
   * How punctual a process's loops were.
   *
   * @param laggingShare of the phase's seconds; 0 for a real node, whose lag is never the rig's
   */
  public record Lag(
      String process, String machine, boolean real, Times timers, double laggingShare) {}
}
