package org.lattice.load.measure;

import java.util.List;
import java.util.Map;

/**
 * The file that a worker leaves.
 *
 * @param beginMicros when each phase began, and when the last ended
 * @param caughtUpSeconds for each catch-up phase that met its deadline, how long its share took
 * @param caughtUpDomains by catch-up phase, and then by domain
 * @param bySecond delivery samples by the second of their scheduled time, from the warm-up's start
 * @param firstOpens how long conversations took to open before the warm-up
 * @param problems what went wrong apart from promises; any fails the run
 */
public record WorkerResult(
    String run,
    List<Long> beginMicros,
    List<Activity> phases,
    Map<Integer, Double> caughtUpSeconds,
    Map<Integer, Map<Integer, CaughtUp>> caughtUpDomains,
    List<Delivered> delivered,
    List<AuditedWaits> audited,
    Map<Integer, Latencies> bySecond,
    List<TracedDelta> traced,
    Latencies firstOpens,
    Map<Promise, Verdict> promises,
    boolean converged,
    Map<String, Long> disconnects,
    ClockError clock,
    List<String> problems) {

  /** The samples of one phase, from one group's typists to one group's viewers. */
  public record Delivered(int phase, int typists, int viewers, Latencies latencies) {}
}
