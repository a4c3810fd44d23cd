package org.lattice.domain.link;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;

/**
 * Has other cores do the work on a packet that needs no state: parsing, hashing and checking
 * signatures. Each peer keeps to one worker, so its packets stay in order. A turn's packets cost a
 * worker one wake-up.
 */
final class Preparation {
  private final List<Line> lines = new ArrayList<>();

  /** One packet. */
  interface Job {
    /** On another thread. */
    void prepare();

    /** Afterwards, on the loop. */
    void prepared();
  }

  private static final class Line {
    final Worker worker;
    final Batcher submitter;
    List<Job> jobs = new ArrayList<>();
    boolean working;

    Line(Loop loop, Worker worker) {
      this.worker = worker;
      this.submitter = new Batcher(loop, 0, this::submit);
    }

    /** While the worker is busy, the next batch grows. */
    void submit() {
      if (working || jobs.isEmpty()) {
        return;
      }
      List<Job> batch = jobs;
      jobs = new ArrayList<>();
      working = true;
      worker.submit(
          () -> batch.forEach(Job::prepare),
          () -> {
            working = false;
            submit();
            batch.forEach(Job::prepared);
          },
          failure -> {
            throw failure;
          });
    }
  }

  Preparation(Loop loop, List<Worker> workers) {
    workers.forEach(worker -> lines.add(new Line(loop, worker)));
  }

  boolean hasWorkers() {
    return !lines.isEmpty();
  }

  void add(int sender, Job job) {
    Line line = lines.get(sender % lines.size());
    line.jobs.add(job);
    if (!line.working) {
      line.submitter.request();
    }
  }
}
