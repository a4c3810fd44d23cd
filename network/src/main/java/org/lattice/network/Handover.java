package org.lattice.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes tasks from one loop to another, in order. A turn's tasks cost the other loop one wake-up
 * at most. If the two are the same loop, a task runs at once. Used on the first loop.
 */
public final class Handover {
  /** Between these limits, tasks get as much of a turn as everything else took. */
  private static final long LEAST_SLICE_NANOS = MILLISECONDS.toNanos(1);

  private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(10);
  private static final int TASKS_PER_CLOCK_READ = 16;
  private static final int TASK_BYTES = 100;

  private record Task(Runnable work, long bytes) {}

  private final NettyLoop from;
  private final NettyLoop to;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean announced = new AtomicBoolean();
  private final AtomicLong takenBytes = new AtomicLong();

  // The first loop's.
  private long passedBytes;
  private boolean announcementDue;

  /** The second loop's. */
  private long sliceEndNanos = System.nanoTime();

  public Handover(NettyLoop from, NettyLoop to) {
    this.from = from;
    this.to = to;
  }

  public void pass(Runnable task) {
    pass(task, 0);
  }

  /** For a task that holds so many bytes until it has run. */
  public void pass(Runnable task, long bytes) {
    if (from.equals(to)) {
      to.guard(task);
      return;
    }
    passedBytes += TASK_BYTES + bytes;
    tasks.add(new Task(task, TASK_BYTES + bytes));
    if (!announcementDue) {
      announcementDue = true;
      from.firstAtEndOfTurn(
          () -> {
            announcementDue = false;
            announce();
          });
    }
  }

  public long waitingBytes() {
    return passedBytes - takenBytes.get();
  }

  /** Has what was passed run without waiting for the end of this turn. */
  void announce() {
    if (!tasks.isEmpty() && announced.compareAndSet(false, true)) {
      try {
        to.eventLoop().execute(this::runSlice);
      } catch (RejectedExecutionException _) {
        // The second loop has closed.
      }
    }
  }

  private void runSlice() {
    long start = System.nanoTime();
    long slice = Math.clamp(start - sliceEndNanos, LEAST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    long bytes = 0;
    int count = 0;
    for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
      to.guard(task.work());
      bytes += task.bytes();
      if (++count % TASKS_PER_CLOCK_READ == 0 && System.nanoTime() - start > slice) {
        break;
      }
    }
    takenBytes.addAndGet(bytes);
    sliceEndNanos = System.nanoTime();
    // Announced from the end of this turn, the rest run after the next turn's input.
    to.atEndOfTurn(
        () -> {
          announced.set(false);
          announce();
        });
  }
}
