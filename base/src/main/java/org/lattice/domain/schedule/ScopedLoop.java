package org.lattice.domain.schedule;

import com.google.common.util.concurrent.RateLimiter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.document.NoRoomException;
import org.lattice.platform.Agenda;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Meters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop whose waiting tasks can all be dropped at once, as when a leadership ends. */
public final class ScopedLoop implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(ScopedLoop.class);
  private static final RateLimiter NO_ROOM_LINES = RateLimiter.create(0.1);

  private final Loop loop;
  private final ScopedLoop scope;
  private final @Nullable Runnable failed;
  private final Queue<Runnable> atClose = new ArrayDeque<>(0);
  private boolean closed;

  public ScopedLoop(Loop loop) {
    this.loop = loop;
    this.scope = this;
    this.failed = null;
  }

  private ScopedLoop(ScopedLoop scope, Runnable failed) {
    this.loop = scope.loop;
    this.scope = scope;
    this.failed = failed;
  }

  /** The same scope, in which each task is an attempt. {@code failed} runs if one throws. */
  public ScopedLoop attempting(Runnable failed) {
    return new ScopedLoop(scope, failed);
  }

  public void close() {
    scope.closed = true;
    while (!scope.atClose.isEmpty()) {
      scope.atClose.remove().run();
    }
  }

  @Override
  public void whenClosed(Runnable task) {
    scope.atClose.add(task);
  }

  /** The task, made to do nothing once this scope is closed. */
  public Runnable guard(Runnable task) {
    return () -> {
      if (scope.closed) {
        return;
      }
      if (failed == null) {
        task.run();
      } else if (!attempt(task)) {
        failed.run();
      }
    };
  }

  /** The worker, made to call back only while this scope is open. */
  public Worker guard(Worker worker) {
    return (job, done, failed) -> worker.submit(job, guard(done), failed);
  }

  /** A step for {@link BackgroundWork}, guarded like a task. One that throws is the last. */
  public BooleanSupplier guardStep(BooleanSupplier step) {
    return () -> {
      boolean[] more = {false};
      guard(() -> more[0] = step.getAsBoolean()).run();
      return more[0];
    };
  }

  /** Any work on a conversation may find it too large for this node, which is no bug. */
  @Override
  public void survive(RuntimeException fault) {
    if (!(fault instanceof NoRoomException)) {
      loop.survive(fault);
    } else if (NO_ROOM_LINES.tryAcquire()) {
      LOG.warn("{}. Nothing of it is lost.", fault.getMessage());
    }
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
  public Timer scheduleShared(long dueNanos, Runnable task) {
    return loop.scheduleShared(dueNanos, guard(task));
  }

  @Override
  public void work(Rank rank, BooleanSupplier step) {
    loop.work(rank, guardStep(step));
  }

  @Override
  public Agenda agenda() {
    return loop.agenda();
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
