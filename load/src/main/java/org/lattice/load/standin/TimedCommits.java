package org.lattice.load.standin;

import java.util.function.Consumer;
import org.lattice.platform.Loop;
import org.lattice.platform.Storage;
import org.lattice.platform.Worker;
import org.lattice.platform.simulated.CustomSyncDisk;

/**
 * A stand-in's storage. A write to its log takes a set time, that of a commit on three nodes, and
 * is never synced: hundreds of logs would otherwise queue at the disk that the real nodes use.
 */
final class TimedCommits {
  private TimedCommits() {}

  static Storage of(Storage real, Loop loop, long commitNanos) {
    return new Storage(
        new CustomSyncDisk(real.disk(), _ -> {}),
        real.beside(),
        real.store(),
        real.memory(),
        new TimedWorker(loop, commitNanos),
        real.background(),
        real.setAside());
  }

  /** Without their syncs the jobs do not block, so they need no thread. */
  private record TimedWorker(Loop loop, long nanos) implements Worker {
    @Override
    public void submit(Runnable job, Runnable done, Consumer<RuntimeException> failed) {
      loop.schedule(
          nanos,
          () -> {
            try {
              job.run();
            } catch (RuntimeException e) {
              failed.accept(e);
              return;
            }
            done.run();
          });
    }
  }
}
