package org.lattice.load.plan;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Chooses among numbered candidates by weight. */
final class Weighted {
  private final int[] candidates;
  private final double[] cumulative;

  Weighted(IntStream candidates, IntToDoubleFunction weight) {
    this.candidates = candidates.toArray();
    this.cumulative = new double[this.candidates.length];
    double total = 0;
    for (int i = 0; i < cumulative.length; i++) {
      total += weight.applyAsDouble(this.candidates[i]);
      cumulative[i] = total;
    }
  }

  int size() {
    return candidates.length;
  }

  int[] all() {
    return candidates.clone();
  }

  /** The first candidate whose cumulative weight exceeds {@code u} times the total. */
  int choose(double u) {
    int low = 0;
    int high = cumulative.length - 1;
    double target = u * cumulative[high];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulative[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return candidates[low];
  }

  /** Fills {@code chosen} from index {@code from} on, redrawing any that it already holds. */
  void chooseDistinct(Draws draws, int[] chosen, int from) {
    int filled = from;
    while (filled < chosen.length) {
      chosen[filled] = choose(draws.next());
      int first = 0;
      while (chosen[first] != chosen[filled]) {
        first++;
      }
      if (first == filled) {
        filled++;
      }
    }
  }
}
