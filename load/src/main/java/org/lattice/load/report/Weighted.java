package org.lattice.load.report;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToLongFunction;

/** Journeys in order of some length, each counted as often as its weight says. At least one. */
final class Weighted {
  private final List<Journey> sorted;
  private final ToLongFunction<Journey> micros;
  private final double total;

  Weighted(List<Journey> journeys, ToLongFunction<Journey> micros) {
    this.sorted = journeys.stream().sorted(comparingLong(micros)).toList();
    this.micros = micros;
    this.total = journeys.stream().mapToDouble(Journey::weight).sum();
  }

  double percentileMs(double percent) {
    double passed = 0;
    for (Journey journey : sorted) {
      passed += journey.weight();
      if (passed >= total * percent / 100) {
        return micros.applyAsLong(journey) / 1000.0;
      }
    }
    return micros.applyAsLong(sorted.getLast()) / 1000.0;
  }

  /** Visits those between two percentiles, each with its share of them. The shares add up to 1. */
  void between(double fromPercent, double toPercent, ObjDoubleConsumer<Journey> visitor) {
    double from = total * fromPercent / 100;
    double to = total * toPercent / 100;
    double passed = 0;
    for (Journey journey : sorted) {
      double within = Math.min(to, passed + journey.weight()) - Math.max(from, passed);
      if (within > 0) {
        visitor.accept(journey, within / (to - from));
      }
      passed += journey.weight();
    }
  }
}
