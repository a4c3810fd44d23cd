package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;

/**
 * Long work, done in steps so that a keystroke never waits for more than one. Its tasks take turns,
 * and together have one place in the loop's agenda, so a crowd of them holds up no other owner's.
 */
public final class BackgroundWork {
  static final int CROWD = 64;

  /** Most tasks end within one turn. Otherwise each step would wait for the whole queue again. */
  private static final long TURN_NANOS = 3 * MILLI;

  private static final int TURN_STEPS = 32;

  private final Loop loop;
  private final Rank rank;
  private final ArrayDeque<BooleanSupplier> queue = new ArrayDeque<>();
  private boolean scheduled;

  // What the first in the queue has had of its turn.
  private long turnNanos;
  private int turnSteps;

  /** For work that nobody waits for. */
  public BackgroundWork(Loop loop) {
    this(loop, Rank.BACKGROUND);
  }

  private BackgroundWork(Loop loop, Rank rank) {
    this.loop = loop;
    this.rank = rank;
  }

  /** For work that somebody waits for. */
  public static BackgroundWork awaited(Loop loop) {
    return new BackgroundWork(loop, Rank.AWAITED);
  }

  /** For history that another domain, or this one, lacks. */
  public static BackgroundWork owed(Loop loop) {
    return new BackgroundWork(loop, Rank.OWED);
  }

  /** For work that a keystroke waits for. It takes all the time that other keystrokes leave. */
  public static BackgroundWork prompt(Loop loop) {
    return new BackgroundWork(loop, Rank.AUDIENCE);
  }

  /** The step returns whether more remains. It should take about a millisecond at most. */
  public void add(BooleanSupplier step) {
    queue.add(step);
    if (!scheduled) {
      scheduled = true;
      loop.work(rank, this::step);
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

  private boolean step() {
    long start = loop.nanos();
    BooleanSupplier step = queue.remove();
    boolean more = step.getAsBoolean();
    turnNanos += loop.nanos() - start;
    if (more && ++turnSteps < TURN_STEPS && turnNanos < TURN_NANOS) {
      queue.addFirst(step);
    } else {
      turnNanos = 0;
      turnSteps = 0;
      if (more) {
        queue.addLast(step);
      }
    }
    scheduled = !queue.isEmpty();
    return scheduled;
  }
}
