package org.lattice.domain.setup;

/** Passes tasks from one loop to another, in order. Used on the first. */
public interface Way {
  /** Within one loop. */
  Way DIRECT = (task, _) -> task.run();

  /** The task holds so many bytes of a client's input until it has run. */
  void pass(Runnable task, long bytes);

  /** What the tasks that have yet to run hold. */
  default long waitingBytes() {
    return 0;
  }
}
