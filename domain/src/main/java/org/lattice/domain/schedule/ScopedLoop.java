package org.lattice.domain.schedule;

import java.util.random.RandomGenerator;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Meters;

/** A loop whose waiting tasks can all be dropped at once, as when a leadership ends. */
public final class ScopedLoop implements Loop {
  private final Loop loop;
  private boolean closed;

  public ScopedLoop(Loop loop) {
    this.loop = loop;
  }

  public void close() {
    closed = true;
  }

  /** The task, made to do nothing once this scope is closed. */
  public Runnable guard(Runnable task) {
    return () -> {
      if (!closed) {
        task.run();
      }
    };
  }

  /** The worker, made to call back only while this scope is open. */
  public Worker guard(Worker worker) {
    return (job, done, failed) -> worker.submit(job, guard(done), failed);
  }

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis();
  }

  @Override
  public long busyNanos() {
    return loop.busyNanos();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(guard(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, guard(task));
  }

  @Override
  public Meters meters() {
    return loop.meters();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }
}
