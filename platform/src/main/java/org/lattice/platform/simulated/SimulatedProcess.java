package org.lattice.platform.simulated;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Agenda;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.meter.Meters;

/** One life of a process: its loop, and the faults that can befall it. A restart is a new one. */
public final class SimulatedProcess implements Loop {
  /** The wall clock when a simulation begins: 2030-01-01T00:00Z. */
  public static final long START_WALL_MILLIS = 1_893_456_000_000L;

  private final Scheduler scheduler;
  private final String name;
  private final RandomGenerator random;
  private final long originNanos;
  private final Queue<Task> overdue = new ArrayDeque<>();
  private final List<Runnable> killListeners = new ArrayList<>();
  private final Agenda agenda = new Agenda(this);
  private final Meters meters = new Meters(this::nanos);
  private @Nullable List<RuntimeException> faults;
  private long wallOffsetMillis;
  private boolean alive = true;
  private boolean paused;
  private long busyFromNanos = Long.MAX_VALUE;
  private long nanosPerTask;
  private long workedNanos;
  private long workingUntilNanos;

  /** Whether an event is on its way to run the oldest overdue task. */
  private boolean draining;

  SimulatedProcess(Scheduler scheduler, String name, RandomGenerator random) {
    this.scheduler = scheduler;
    this.name = name;
    this.random = random;
    originNanos = random.nextLong(-(1L << 50), 1L << 50);
    var _ = liveShare(); // It is measured from the first look.
  }

  @Override
  public long nanos() {
    return originNanos + scheduler.nanos();
  }

  @Override
  public long wallMillis() {
    return START_WALL_MILLIS + scheduler.nanos() / 1_000_000 + wallOffsetMillis;
  }

  @Override
  public long busyNanos() {
    long done = workedNanos - Math.max(0, workingUntilNanos - scheduler.nanos());
    return done + Math.max(0, scheduler.nanos() - busyFromNanos);
  }

  /**
   * Gives work a cost, which is at first none. After each task the process is busy for this long,
   * and the tasks that fall due meanwhile wait their turn.
   */
  public void setTaskCost(Duration cost) {
    nanosPerTask = cost.toNanos();
  }

  /** From now on it seems never to be idle, though its work still takes no time. */
  public void saturate() {
    busyFromNanos = Math.min(busyFromNanos, scheduler.nanos());
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable body) {
    Task task = new Task(body);
    Timer event = scheduler.schedule(delayNanos, () -> due(task));
    return () -> {
      task.cancelled = true;
      event.cancel();
    };
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Agenda agenda() {
    return agenda;
  }

  @Override
  public Meters meters() {
    return meters;
  }

  /** From now on it survives a failed attempt, as a server does. Returns their growing list. */
  public List<RuntimeException> surviveFaults() {
    faults = new ArrayList<>();
    return faults;
  }

  @Override
  public void survive(RuntimeException fault) {
    if (faults == null) {
      throw new AssertionError("an attempt failed on " + name, fault);
    }
    faults.add(fault);
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Time goes on, and tasks wait. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    if (paused) {
      paused = false;
      drain();
    }
  }

  /** It runs for only a part of each period, until the result is run. */
  public Runnable starve(Duration runs, Duration period) {
    AtomicBoolean ended = new AtomicBoolean();
    starveUntil(ended, runs, period);
    return () -> ended.set(true);
  }

  private void starveUntil(AtomicBoolean ended, Duration runs, Duration period) {
    if (alive && !ended.get()) {
      pause();
      scheduler.schedule(period.minus(runs).toNanos(), this::resume);
      scheduler.schedule(period.toNanos(), () -> starveUntil(ended, runs, period));
    }
  }

  /** Ends the process as a signal does: its peers see its connections close. */
  public void kill() {
    if (alive) {
      vanish();
      killListeners.forEach(Runnable::run);
    }
  }

  /** Ends the process as a power loss does: nobody is told. */
  public void vanish() {
    alive = false;
    overdue.clear();
  }

  public void onKill(Runnable listener) {
    killListeners.add(listener);
  }

  public void jumpWallClock(long byMillis) {
    wallOffsetMillis += byMillis;
  }

  @Override
  public String toString() {
    return name;
  }

  private void due(Task task) {
    if (!alive) {
      return;
    }
    if (paused || !overdue.isEmpty() || scheduler.nanos() < workingUntilNanos) {
      overdue.add(task);
      drain();
    } else {
      run(task);
    }
  }

  private void drain() {
    if (!draining && !paused && !overdue.isEmpty()) {
      draining = true;
      scheduler.schedule(workingUntilNanos - scheduler.nanos(), this::runOverdue);
    }
  }

  private void run(Task task) {
    if (!task.cancelled) {
      workedNanos += nanosPerTask;
      workingUntilNanos = scheduler.nanos() + nanosPerTask;
      task.run();
    }
  }

  /** Runs one task an event, so that invariants are checked between them. */
  private void runOverdue() {
    draining = false;
    if (!paused && !overdue.isEmpty()) {
      run(overdue.remove());
      drain();
    }
  }

  private static final class Task {
    final Runnable body;
    boolean cancelled;

    Task(Runnable body) {
      this.body = body;
    }

    void run() {
      try {
        body.run();
      } catch (StorageException _) {
        // As on a real loop, this ends only the task: the store has told the log.
      }
    }
  }
}
