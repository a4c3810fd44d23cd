package org.lattice.domain.session;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.OneByOne;
import org.lattice.platform.Loop;

/**
 * Where views check the history that they are behind by. The queue depends on who waits, and each
 * has its own place in the loop's agenda, so no crowd in one holds up another.
 */
public final class Backlogs {
  /** The most pressing first. */
  enum Queue {
    /** So little that it ends within a turn. */
    SHORT,

    /** Viewers are shown each step, so these take turns, at the rank of keystrokes. */
    WATCHED,

    /** Nobody is shown it yet, but keystrokes pile up behind it. */
    TYPED,

    /** Only its opening waits. */
    COLD
  }

  private final BackgroundWork prompt;
  private final BackgroundWork watched;
  private final OneByOne typed;
  private final OneByOne cold;

  Backlogs(Loop loop, BackgroundWork prompt) {
    this.prompt = prompt;
    this.watched = BackgroundWork.prompt(loop);
    this.typed = new OneByOne(BackgroundWork.prompt(loop));
    this.cold = new OneByOne(BackgroundWork.awaited(loop));
  }

  void add(Queue queue, BooleanSupplier step, LongSupplier cost) {
    switch (queue) {
      case SHORT -> prompt.add(step);
      case WATCHED -> watched.add(step);
      case TYPED -> typed.add(step, cost);
      case COLD -> cold.add(step, cost);
    }
  }

  /** About how many documents have yet to be shown to anyone. */
  int unloaded() {
    return typed.size() + cold.size();
  }

  boolean isCrowded() {
    return cold.isCrowded() || typed.isCrowded();
  }
}
