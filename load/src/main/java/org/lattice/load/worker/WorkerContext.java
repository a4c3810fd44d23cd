package org.lattice.load.worker;

import java.io.IOException;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.plan.Plan;
import org.lattice.load.plan.Share;
import org.lattice.load.progress.RunClock;
import org.lattice.load.progress.Timeline;

/** What every thread of a worker shares. */
record WorkerContext(
    RunFolder run,
    Plan plan,
    Share share,
    Federation federation,
    RunClock clock,
    Timeline timeline,
    Problems problems) {

  static WorkerContext of(RunFolder run, int worker, RunClock clock, Timeline timeline)
      throws IOException {
    return new WorkerContext(
        run,
        new Plan(run.scenario()),
        new Share(worker, run.inventory().workers().size()),
        new Federation(run),
        clock,
        timeline,
        new Problems());
  }
}
