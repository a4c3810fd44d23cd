package org.lattice.load.scenario;

import java.util.stream.IntStream;

/** Whole numbers from {@code low} to {@code high}, inclusive. */
public record Range(int low, int high) {
  public int size() {
    return high - low + 1;
  }

  public boolean contains(int value) {
    return low <= value && value <= high;
  }

  public IntStream stream() {
    return IntStream.rangeClosed(low, high);
  }
}
