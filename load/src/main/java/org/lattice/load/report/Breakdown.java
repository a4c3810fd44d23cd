package org.lattice.load.report;

import static java.util.Comparator.comparingDouble;
import static org.lattice.load.report.Merge.round;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where some traced samples waited.
 *
 * @param limit the relay's delay and mean jitter on each one's way, and its commits at the quickest
 * @param clean without those that met a lagging part of the rig, unless they mostly waited for real
 *     nodes; null if none is left
 * @param inRealNodes of all, counting only the parts that ended in a real node
 * @param typical the mean of those from the 40th to the 60th percentile
 * @param slowest the mean of the slowest 1%
 */
public record Breakdown(
    Spread traced,
    Spread limit,
    @Nullable Spread clean,
    Spread inRealNodes,
    List<Part> typical,
    List<Part> slowest) {

  public record Spread(int samples, double p50Ms, double p99Ms) {
    static Spread of(List<Journey> journeys, ToLongFunction<Journey> micros) {
      var weighted = new Weighted(journeys, micros);
      return new Spread(
          journeys.size(), round(weighted.percentileMs(50)), round(weighted.percentileMs(99)));
    }
  }

  /** {@code where} is the process with the largest {@code share} of it. */
  public record Part(Wait kind, double ms, String where, double share) {}

  /**
   * What a run's breakdowns have in common.
   *
   * @param commitMicros of the quickest commits
   * @param namesMachines it had more than one
   */
  record Run(RigLag lag, long commitMicros, boolean namesMachines) {}

  /** Of at least one. */
  static Breakdown of(List<Journey> journeys, Run run) {
    var whole = new Weighted(journeys, Journey::micros);
    List<Journey> clean =
        journeys.stream()
            .filter(journey -> journey.waitedForRealNodes() || !run.lag().met(journey))
            .toList();
    return new Breakdown(
        Spread.of(journeys, Journey::micros),
        Spread.of(
            journeys, journey -> journey.relayMicros() + journey.commits() * run.commitMicros()),
        clean.isEmpty() ? null : Spread.of(clean, Journey::micros),
        Spread.of(journeys, Journey::microsInRealNodes),
        parts(whole, 40, 60, run),
        parts(whole, 99, 100, run));
  }

  private static List<Part> parts(Weighted whole, int fromPercent, int toPercent, Run run) {
    var ms = new EnumMap<Wait, Map<Site, Double>>(Wait.class);
    whole.between(
        fromPercent,
        toPercent,
        (journey, share) -> {
          for (Journey.Leg leg : journey.legs()) {
            ms.computeIfAbsent(leg.kind(), _ -> new HashMap<>())
                .merge(leg.site(), share * leg.micros() / 1000, Double::sum);
          }
        });
    return ms.entrySet().stream().map(wait -> part(wait.getKey(), wait.getValue(), run)).toList();
  }

  private static Part part(Wait kind, Map<Site, Double> bySite, Run run) {
    double ms = bySite.values().stream().mapToDouble(Double::doubleValue).sum();
    Map.Entry<Site, Double> most =
        bySite.entrySet().stream().max(comparingDouble(Map.Entry::getValue)).orElseThrow();
    return new Part(
        kind,
        round(ms),
        most.getKey().describe(run.namesMachines()),
        ms == 0 ? 0 : round(most.getValue() / ms));
  }
}
