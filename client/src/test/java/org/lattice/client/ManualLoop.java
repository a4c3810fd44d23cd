package org.lattice.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.lattice.platform.Loop;

final class ManualLoop implements Loop {
  private record Task(long at, long order, Runnable run) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
  private final Random random;
  private long now;
  private long order;

  ManualLoop(long seed) {
    random = new Random(seed);
  }

  void runFor(long nanos) {
    long end = now + nanos;
    while (!tasks.isEmpty() && tasks.element().at <= end) {
      Task task = tasks.remove();
      now = task.at;
      task.run.run();
    }
    now = end;
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable run) {
    Task task = new Task(now + delayNanos, order++, run);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }
}
