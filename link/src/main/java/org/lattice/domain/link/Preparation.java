package org.lattice.domain.link;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.FairQueue;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;

/**
 * Has other cores do the work on a packet that needs no state: parsing, hashing and checking
 * signatures. Each peer keeps to one worker, so its live packets stay in order. A turn's packets
 * cost a worker one wake-up, and live ones wait for no more than a few paced ones.
 */
final class Preparation {
  private static final int PACED_BATCH_BYTES = 32 << 10;
  static final int TURN_BYTES = 4 << 10;

  private final List<Line> lines = new ArrayList<>();
  private int dealt;

  /** One packet. */
  interface Job {
    PacketQueue.Sender sender();

    int bytes();

    /** On another thread. */
    void prepare();

    /** Afterwards, on the loop. */
    void prepared();
  }

  private static final class Line {
    final Worker worker;
    final Batcher submitter;
    final FairQueue<Job> paced = byBytes();
    List<Job> live = new ArrayList<>();
    boolean working;

    Line(Loop loop, Worker worker) {
      this.worker = worker;
      this.submitter = new Batcher(loop, 0, this::submit);
    }

    /** While the worker is busy, the next batch grows. */
    void submit() {
      if (working || (live.isEmpty() && paced.isEmpty())) {
        return;
      }
      List<Job> batch = live;
      live = new ArrayList<>();
      long room = Math.max(PACED_BATCH_BYTES, batch.stream().mapToLong(Job::bytes).sum());
      while (room > 0 && !paced.isEmpty()) {
        batch.add(paced.take());
        room -= batch.getLast().bytes();
      }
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

  static <T extends Job> FairQueue<T> byBytes() {
    return new FairQueue<>(TURN_BYTES, Job::bytes);
  }

  boolean hasWorkers() {
    return !lines.isEmpty();
  }

  void add(Job job, boolean live) {
    if (job.sender().worker < 0) {
      job.sender().worker = dealt++ % lines.size();
    }
    Line line = lines.get(job.sender().worker);
    if (live) {
      line.live.add(job);
    } else {
      line.paced.add(job.sender(), job);
    }
    if (!line.working) {
      line.submitter.request();
    }
  }
}
