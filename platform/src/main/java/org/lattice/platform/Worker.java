package org.lattice.platform;

import java.util.function.Consumer;

/** Runs jobs that block, one at a time and in order, so that the loop does not have to. */
public interface Worker {
  /** Afterwards one of the two callbacks runs on the loop, and sees all that the job wrote. */
  void submit(Runnable job, Runnable done, Consumer<RuntimeException> failed);
}
