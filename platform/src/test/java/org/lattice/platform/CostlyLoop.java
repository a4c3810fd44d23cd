package org.lattice.platform;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.lattice.platform.meter.Meters;

/** A loop whose clock moves while a task runs, by what the task says that it has spent. */
final class CostlyLoop implements Loop {
  private record Task(long dueNanos, long number, Runnable body) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
  private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
  private final Agenda agenda = new Agenda(this);
  private final Meters meters = new Meters(this::nanos);
  private long nanos;
  private long busyNanos;
  private long processorNanos;
  private long scheduled;

  CostlyLoop() {
    var _ = liveShare();
  }

  /** Returns true, as a step with more to do. */
  boolean spend(Duration time) {
    processorNanos += time.toNanos();
    waitForACore(time);
    return true;
  }

  void waitForACore(Duration time) {
    nanos += time.toNanos();
    busyNanos += time.toNanos();
  }

  /** Input arrives at a steady pace, however late the last was handled. */
  void every(Duration gap, Runnable input) {
    repeat(nanos + gap.toNanos(), gap, input);
  }

  private void repeat(long dueNanos, Duration gap, Runnable input) {
    schedule(
        dueNanos - nanos,
        () -> {
          input.run();
          repeat(dueNanos + gap.toNanos(), gap, input);
        });
  }

  void runFor(Duration time) {
    long end = nanos + time.toNanos();
    while (nanos < end && !tasks.isEmpty() && tasks.element().dueNanos() <= end) {
      Task next = tasks.remove();
      nanos = Math.max(nanos, next.dueNanos());
      next.body().run();
      while (!endOfTurn.isEmpty()) {
        endOfTurn.remove().run();
      }
    }
    nanos = Math.max(nanos, end);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / 1_000_000;
  }

  @Override
  public long busyNanos() {
    return busyNanos;
  }

  @Override
  public long processorNanos() {
    return processorNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void atEndOfTurn(Runnable flush) {
    endOfTurn.add(flush);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable body) {
    Task task = new Task(nanos + Math.max(0, delayNanos), scheduled++, body);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public Agenda agenda() {
    return agenda;
  }

  @Override
  public Meters meters() {
    return meters;
  }

  @Override
  public RandomGenerator random() {
    return new Random(1);
  }
}
