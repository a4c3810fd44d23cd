package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MICRO;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.lattice.platform.Loop;

/**
 * Long work, done in steps so that a keystroke never waits for more than one. Tasks take turns, and
 * the loop rests between slices in proportion to what each slice took. A full loop has few turns,
 * so a crowd of tasks that may have most of the thread makes up for a wait with a longer slice.
 */
public final class BackgroundWork {
  private static final long SLICE_NANOS = 800 * MICRO;
  private static final long LONGEST_SLICE_NANOS = 64 * SLICE_NANOS;
  private static final int SLICE_STEPS = 64;
  private static final long LEAST_REST_NANOS = 50 * MICRO;

  private static final int CROWD = 64;

  /** Most tasks end within one turn. Otherwise each step would wait for the whole queue again. */
  private static final long TURN_NANOS = 4 * SLICE_NANOS;

  private static final int TURN_STEPS = 32;

  private final Loop loop;
  private final double restPerWork;
  private final ArrayDeque<BooleanSupplier> queue = new ArrayDeque<>();
  private boolean scheduled;
  private long dueNanos;

  // What the first in the queue has had of its turn.
  private long turnNanos;
  private int turnSteps;

  /** Uses at most {@code share} of the thread's time. */
  public BackgroundWork(Loop loop, double share) {
    this.loop = loop;
    this.restPerWork = (1 - share) / share;
  }

  /** The step returns whether more remains. It should take about a millisecond at most. */
  public void add(BooleanSupplier step) {
    queue.add(step);
    if (!scheduled) {
      scheduled = true;
      dueNanos = loop.nanos();
      loop.execute(this::slice);
    }
  }

  /**
   * For steps that concern one call or conversation. If one throws, {@code failed} takes its place.
   */
  public void add(BooleanSupplier step, BooleanSupplier failed) {
    boolean[] more = {false};
    add(() -> loop.attempt(() -> more[0] = step.getAsBoolean()) ? more[0] : failed.getAsBoolean());
  }

  public boolean isCrowded() {
    return queue.size() >= CROWD;
  }

  private void slice() {
    long start = loop.nanos();
    long took = 0;
    long owed = isCrowded() ? (long) ((start - dueNanos) * (1 / restPerWork - 1)) : 0;
    long slice = Math.clamp(owed, SLICE_NANOS, LONGEST_SLICE_NANOS);
    long steps = SLICE_STEPS * slice / SLICE_NANOS;
    for (int i = 0; i < steps && took < slice && !queue.isEmpty(); i++) {
      BooleanSupplier step = queue.remove();
      boolean more = step.getAsBoolean();
      long before = took;
      took = loop.nanos() - start;
      turnNanos += took - before;
      if (more && ++turnSteps < TURN_STEPS && turnNanos < TURN_NANOS) {
        queue.addFirst(step);
      } else {
        turnNanos = 0;
        turnSteps = 0;
        if (more) {
          queue.addLast(step);
        }
      }
    }
    scheduled = !queue.isEmpty();
    if (scheduled) {
      // A pause of the whole process is not work to rest from.
      long work = Math.min(took, LONGEST_SLICE_NANOS);
      long rest = Math.max(LEAST_REST_NANOS, (long) (work * restPerWork));
      dueNanos = loop.nanos() + rest;
      loop.schedule(rest, this::slice);
    }
  }
}
