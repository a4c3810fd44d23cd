package org.lattice.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.lattice.domain.setup.Way;
import org.lattice.platform.Loop;

/** Stands for a hand-over between threads: tasks keep their order, and others run meanwhile. */
final class DelayedWay implements Way {
  private static final long USUAL_NANOS = 200_000;
  private static final long RARE_NANOS = 5_000_000;
  private static final int RARE_ONE_IN = 50;

  private final Loop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** Its own, so that it does not change what the node draws. */
  private final SplittableRandom random;

  private boolean due;

  DelayedWay(Loop loop) {
    this.loop = loop;
    this.random = new SplittableRandom(loop.nanos());
  }

  @Override
  public void pass(Runnable task, long bytes) {
    tasks.add(task);
    if (!due) {
      due = true;
      long most = random.nextInt(RARE_ONE_IN) == 0 ? RARE_NANOS : USUAL_NANOS;
      loop.schedule(random.nextLong(most), this::runAll);
    }
  }

  private void runAll() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    due = false;
  }
}
