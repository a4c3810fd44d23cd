package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;

/**
 * How fast a sibling can take clients that need not leave. One that has had no clients has checked
 * few documents, and shows no sign of that until it is asked for them. So moves begin slowly,
 * double each second, and stop while documents queue there.
 */
final class Intake {
  private static final double FIRST_PER_SECOND = 25;
  private static final int MOST_UNLOADED = 16;

  /** Without work, a node that its host robs looks well. */
  private static final long REST_NANOS = 60 * SECOND;

  private double perSecond;
  private long pacedNanos;
  private long restedNanos;
  private boolean loading;

  Intake(long nanos) {
    pacedNanos = nanos;
    restedNanos = nanos;
  }

  void heard(NodeReport report, boolean robbed, long nanos) {
    loading =
        report.getCopiesList().stream().mapToInt(CopyReport::getUnloaded).sum() > MOST_UNLOADED;
    if (robbed && report.getCopiesList().stream().anyMatch(CopyReport::getLeading)) {
      restedNanos = nanos + REST_NANOS;
    }
  }

  /** Whether it has lately been a robbed leader, and so may have handed over for lack of time. */
  boolean isResting(long nanos) {
    return restedNanos - nanos > 0;
  }

  /** How many of those that should move each second may. */
  double pace(double wanted, long nanos) {
    double seconds = (double) (nanos - pacedNanos) / SECOND;
    double grown = seconds > 1 ? 0 : perSecond * StrictMath.pow(2, seconds);
    pacedNanos = nanos;
    perSecond = loading ? 0 : Math.min(wanted, Math.max(FIRST_PER_SECOND, grown));
    return perSecond;
  }
}
