package org.lattice.simulation.random;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The draws that a run is made of. */
record Dice(RandomGenerator random) {
  boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  /** From {@code least} to {@code most}, both included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** As likely in each order of magnitude, because races hide at every scale. */
  int scaled(int least, int most) {
    return (int) Math.exp(random.nextDouble(Math.log(least), Math.log(most + 1.0)));
  }

  Duration millis(int least, int most) {
    return Duration.ofMillis(scaled(least, most)).plusNanos(random.nextInt(1_000_000));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
