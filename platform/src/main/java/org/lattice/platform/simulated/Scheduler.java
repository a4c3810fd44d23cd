package org.lattice.platform.simulated;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/**
 * The time and chance of a simulation. Events run in order of time, then of scheduling, and take no
 * time themselves. The same seed and the same calls give the same run. An exception from an event
 * comes out of the call that ran it.
 */
public final class Scheduler {
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private Runnable afterEachEvent = () -> {};
  private long nanos;
  private long scheduled;
  private long eventsRun;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Time since the simulation began. */
  public long nanos() {
    return nanos;
  }

  public RandomGenerator random() {
    return random;
  }

  public long eventsRun() {
    return eventsRun;
  }

  public SimulatedProcess newProcess(String name) {
    return new SimulatedProcess(this, name, random.split());
  }

  /** Schedules an event that belongs to no process. */
  public Loop.Timer schedule(long delayNanos, Runnable task) {
    Event event = new Event(nanos + Math.max(0, delayNanos), scheduled++, task);
    events.add(event);
    return event;
  }

  /** Sets a check of invariants. */
  public void afterEachEvent(Runnable check) {
    afterEachEvent = check;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds, or the limit has passed. Returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long deadline = nanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > deadline) {
        nanos = deadline;
        return false;
      }
      events.remove();
      Runnable task = next.task;
      if (task != null) {
        nanos = next.atNanos;
        eventsRun++;
        task.run();
        afterEachEvent.run();
      }
    }
    return true;
  }

  private static final class Event implements Loop.Timer, Comparable<Event> {
    final long atNanos;
    final long order;
    @Nullable Runnable task;

    Event(long atNanos, long order, Runnable task) {
      this.atNanos = atNanos;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }
}
