package org.lattice.domain.session;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.session.Backlogs.Queue;

/** One view's place in the {@link Backlogs}. It moves when those who wait for it change. */
final class Backlog {
  private final SessionParts parts;
  private final Supplier<Queue> deserved;
  private final BooleanSupplier step;
  private final LongSupplier cost;

  /** Null unless a step is queued. */
  private @Nullable Queue queue;

  /** A place that it has left ends at its next step. */
  private int places;

  Backlog(SessionParts parts, Supplier<Queue> deserved, BooleanSupplier step, LongSupplier cost) {
    this.parts = parts;
    this.deserved = deserved;
    this.step = parts.loop().guardStep(step);
    this.cost = cost;
  }

  /** Repeats the step for as long as it returns true. */
  void start() {
    int place = ++places;
    queue = deserved.get();
    parts
        .backlogs()
        .add(
            queue,
            () -> place == places && step(place),
            () -> place == places ? cost.getAsLong() : 0);
  }

  /** Moves it if it is queued, and has become more pressing. */
  void review() {
    if (queue != null && deserved.get().compareTo(queue) < 0) {
      start();
    }
  }

  private boolean step(int place) {
    Queue present = queue;
    queue = null;
    if (!step.getAsBoolean() || place != places) {
      return false;
    }
    queue = present;
    review();
    return place == places;
  }
}
