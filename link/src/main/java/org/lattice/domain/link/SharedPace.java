package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pace of this domain's own connection to the relay. A queue that only a few peers report may
 * as well be on theirs. So what was cut for it becomes their own affair as soon as it would hold up
 * something urgent for another. If the queue is ours after all, that link meets it too, and then
 * waits with them. Links are named by their own pacers.
 */
final class SharedPace {
  /** Links that report a like queue within this time of each other may have met the same one. */
  private static final long TOGETHER_NANOS = 2 * SECOND;

  private static final long NOTICED_NANOS = 100 * MILLI;
  private static final long WITNESS_MEMORY_NANOS = 30 * SECOND;

  /** More thin links than this leave about the first pace between them. */
  private static final int MOST_SUSPECTS = 8;

  private final Pacer pacer;

  /** Each link's last. */
  private final Map<Pacer, Report> reports = new LinkedHashMap<>();

  /** When each link last met a queue that the pace was cut for. */
  private final Map<Pacer, Long> witnessed = new LinkedHashMap<>();

  /** Those that met the last one, until they are handed its cut. */
  private List<Pacer> suspects = List.of();

  private @Nullable Report cut;

  private record Report(long queueNanos, long nanos) {
    boolean isLike(Report cut) {
      return Math.abs(cut.nanos - nanos) < TOGETHER_NANOS && queueNanos > cut.queueNanos / 4;
    }
  }

  SharedPace(Pacer pacer) {
    this.pacer = pacer;
  }

  Pacer pacer() {
    return pacer;
  }

  void reported(Pacer link, long queueNanos, long roundTripNanos, long now) {
    Report report = new Report(queueNanos, now);
    reports.put(link, report);
    if (pacer.reported(queueNanos, roundTripNanos, now)) {
      cut = report;
      reports.values().removeIf(other -> !other.isLike(report));
      witnessed.values().removeIf(nanos -> now - nanos > WITNESS_MEMORY_NANOS);
      reports.keySet().forEach(witness -> witnessed.put(witness, now));
      suspects = List.copyOf(reports.keySet());
    } else if (cut != null && report.isLike(cut)) {
      witnessed.put(link, now);
    }
  }

  /** Whether the links that have lately met one queue together all wait for their own paces. */
  boolean areSuspectsAhead(long leadNanos, long now) {
    return suspects.size() > 1
        && cut != null
        && now - cut.nanos < WITNESS_MEMORY_NANOS
        && suspects.stream().allMatch(link -> link.waitNanos(leadNanos, now) > 0);
  }

  /** Whether {@link #needed} could change anything. */
  boolean isInDoubt(long now) {
    return !suspects.isEmpty()
        && pacer.aheadNanos(now) > NOTICED_NANOS
        && (suspects.size() == 1 || (witnessed.size() <= MOST_SUSPECTS && pacer.isBelowFirst()));
  }

  /** This link has something urgent to send. */
  void needed(Pacer link, long now) {
    if (isInDoubt(now)
        && !(suspects.size() == 1 ? suspects.contains(link) : witnessed.containsKey(link))) {
      pacer.handCutsTo(suspects, now);
      suspects = List.of();
    }
  }
}
