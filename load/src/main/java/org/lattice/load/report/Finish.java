package org.lattice.load.report;

import static java.util.Comparator.comparingLong;
import static org.lattice.load.report.Merge.round;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.progress.Timeline;

/**
 * When the domains had caught up, in seconds from their phase's beginning. Null stands for not by
 * the deadline.
 *
 * @param medianCopies how many conversations were waited for at the median domain
 * @param last the last few, the very last first
 */
public record Finish(
    int domains,
    @Nullable Double halfS,
    @Nullable Double nineTenthsS,
    @Nullable Double allS,
    int medianCopies,
    List<Straggler> last) {
  private static final int STRAGGLERS = 3;

  /** {@code circumstances} says what it is, and what befell it. */
  public record Straggler(int domain, @Nullable Double seconds, int copies, String circumstances) {}

  /** Of at least one domain. */
  static Finish of(
      Map<Integer, CaughtUp> byDomain, long beginMicros, IntFunction<String> circumstances) {
    List<Map.Entry<Integer, CaughtUp>> sorted =
        byDomain.entrySet().stream().sorted(comparingLong(one -> one.getValue().micros())).toList();
    int count = sorted.size();
    return new Finish(
        count,
        seconds(sorted.get(Math.ceilDiv(count, 2) - 1).getValue(), beginMicros),
        seconds(sorted.get(Math.ceilDiv(9 * count, 10) - 1).getValue(), beginMicros),
        seconds(sorted.getLast().getValue(), beginMicros),
        byDomain.values().stream().map(CaughtUp::copies).sorted().toList().get(count / 2),
        sorted.reversed().stream()
            .limit(STRAGGLERS)
            .map(
                one ->
                    new Straggler(
                        one.getKey(),
                        seconds(one.getValue(), beginMicros),
                        one.getValue().copies(),
                        circumstances.apply(one.getKey())))
            .toList());
  }

  private static @Nullable Double seconds(CaughtUp caughtUp, long beginMicros) {
    return caughtUp.micros() == Timeline.UNKNOWN
        ? null
        : round((caughtUp.micros() - beginMicros) / 1e6);
  }
}
