package org.lattice.load.progress;

import java.util.ArrayDeque;

/**
 * What is certain about the offset from this machine's clock to the board's, and about its drift.
 *
 * <p>The board read its clock after the question left and before the answer came, so each exchange
 * bounds the offset from both sides. Each bound outlives its exchange, loosened by what the clocks
 * may have drifted since. So one quick question and one quick answer are enough, minutes ago and in
 * different exchanges. See journal/following-keystrokes.md.
 */
final class Offsets {
  /** The most by which NTP slews a clock. */
  private static final double MOST_DRIFT = 500e-6;

  /** The one assumption: the drift changes by at most 0.01 parts in a million each second. */
  private static final double WANDER_PER_MICRO = 0.01e-6 / 1e6;

  private static final long CHECKPOINT_MICROS = 5_000_000;
  private static final int MOST_CHECKPOINTS = 120;

  /** The least and the most that the offset was at a time on this machine's clock. */
  record Bounds(long atMicros, double least, double most) {
    long middle() {
      return Math.round((least + most) / 2);
    }

    double farthestFrom(long offset) {
      return Math.max(offset - least, most - offset);
    }
  }

  private final ArrayDeque<Bounds> checkpoints = new ArrayDeque<>();
  private Bounds known;
  private double leastDrift = -MOST_DRIFT;
  private double mostDrift = MOST_DRIFT;

  Offsets(Bounds first) {
    known = first;
    checkpoints.add(first);
  }

  static Bounds of(long askedMicros, long boardMicros, long answeredMicros) {
    double slack = MOST_DRIFT * (answeredMicros - askedMicros) + 1;
    return new Bounds(
        answeredMicros, boardMicros - answeredMicros - slack, boardMicros - askedMicros + slack);
  }

  Bounds known() {
    return known;
  }

  /** Returns false if it contradicts the rest: a clock has been stepped, or slewed. */
  boolean add(Bounds fresh) {
    long passed = fresh.atMicros() - known.atMicros();
    leastDrift -= WANDER_PER_MICRO * passed;
    mostDrift += WANDER_PER_MICRO * passed;
    known =
        new Bounds(
            fresh.atMicros(),
            Math.max(fresh.least(), known.least() + leastDrift * passed),
            Math.min(fresh.most(), known.most() + mostDrift * passed));
    for (Bounds earlier : checkpoints) {
      long span = fresh.atMicros() - earlier.atMicros();
      if (span > 0) {
        double wander = WANDER_PER_MICRO * span / 2;
        leastDrift = Math.max(leastDrift, (fresh.least() - earlier.most()) / span - wander);
        mostDrift = Math.min(mostDrift, (fresh.most() - earlier.least()) / span + wander);
      }
    }
    if (known.atMicros() - checkpoints.getLast().atMicros() >= CHECKPOINT_MICROS) {
      checkpoints.add(known);
      if (checkpoints.size() > MOST_CHECKPOINTS) {
        checkpoints.removeFirst();
      }
    }
    return known.least() <= known.most() && leastDrift <= mostDrift;
  }
}
