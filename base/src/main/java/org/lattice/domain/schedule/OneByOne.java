package org.lattice.domain.schedule;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Long jobs that are of no use until they end. If they took turns, a crowd of them would all end
 * together, as late as can be. Here the oldest has half of the time, so that none starves, and the
 * cheapest has the other half, so that a huge one does not hold up the rest.
 */
public final class OneByOne {
  /** Finding the cheapest takes a pass over all, so it is kept for so many steps. */
  private static final int STEPS_PER_CHOICE = 16;

  private final BackgroundWork turns;
  private final SequencedSet<Job> jobs = new LinkedHashSet<>();
  private boolean servingOldest;
  private boolean servingCheapest;
  private @Nullable Job cheapest;
  private int stepsSinceChoice;

  private record Job(BooleanSupplier step, LongSupplier cost) {}

  /** {@code turns} gives it its rank. */
  public OneByOne(BackgroundWork turns) {
    this.turns = turns;
  }

  /** The step returns whether more remains. The cost is of what remains, in any one unit. */
  public void add(BooleanSupplier step, LongSupplier cost) {
    jobs.add(new Job(step, cost));
    if (!servingOldest) {
      servingOldest = true;
      turns.add(() -> servingOldest = !jobs.isEmpty() && step(jobs.getFirst()));
    }
    if (!servingCheapest) {
      servingCheapest = true;
      turns.add(() -> servingCheapest = !jobs.isEmpty() && step(cheapest()));
    }
  }

  public int size() {
    return jobs.size();
  }

  public boolean isCrowded() {
    return jobs.size() >= BackgroundWork.CROWD;
  }

  private Job cheapest() {
    if (cheapest == null || ++stepsSinceChoice == STEPS_PER_CHOICE) {
      cheapest = Collections.min(jobs, Comparator.comparingLong(job -> job.cost().getAsLong()));
      stepsSinceChoice = 0;
    }
    return cheapest;
  }

  /** Returns whether any job remains. */
  private boolean step(Job job) {
    if (!job.step().getAsBoolean()) {
      jobs.remove(job);
      cheapest = job.equals(cheapest) ? null : cheapest;
    }
    return !jobs.isEmpty();
  }
}
