package org.lattice.domain.schedule;

import java.util.function.BooleanSupplier;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;

/** A queue of keystrokes' work, which has one place in the loop's agenda while it holds any. */
public final class LiveWork {
  private final Loop loop;
  private final Rank rank;
  private final BooleanSupplier step;
  private boolean requested;

  /** The step returns whether it did anything. */
  public LiveWork(Loop loop, BooleanSupplier step) {
    this(loop, Rank.URGENT, step);
  }

  public LiveWork(Loop loop, Rank rank, BooleanSupplier step) {
    this.loop = loop;
    this.rank = rank;
    this.step = () -> requested = step.getAsBoolean();
  }

  /** Has the step run until it does nothing. */
  public void request() {
    if (!requested) {
      requested = true;
      loop.work(rank, step);
    }
  }
}
