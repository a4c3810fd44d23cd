package org.lattice.platform;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.lattice.platform.meter.Meters;

/**
 * The one thread that a process's protocol logic runs on, and its only source of time and chance.
 * Logic written against it runs unchanged on sockets and in a seeded simulation.
 *
 * <p>A {@link StorageException} ends only the task that throws it. Any other stops the process,
 * unless it comes from an {@link #attempt}.
 */
public interface Loop extends Timers {

  /** The wall clock, which may jump. */
  long wallMillis();

  /**
   * How long the thread has had work, in all. Simulated work takes none, unless it is given a cost.
   */
  default long busyNanos() {
    return 0;
  }

  /** How long the thread has run on a processor, in all. For use on this thread. */
  default long processorNanos() {
    return busyNanos();
  }

  /** For use on this thread. */
  Meters meters();

  /** Runs a task after the input that is already being handled. */
  void execute(Runnable task);

  /** For a write that gathers: it waits for this turn's work, and for none of the next turn's. */
  default void atEndOfTurn(Runnable flush) {
    execute(flush);
  }

  /** The scheduler of all that runs on this thread. For use on it. */
  Agenda agenda();

  /** How long an update should now wait at that place, to share its cost with others. */
  default long slackNanos(Slack place) {
    return agenda().thrift().slackNanos(place);
  }

  /** See {@link Thrift#liveShare}. */
  default double liveShare() {
    return agenda().thrift().liveShare();
  }

  /**
   * Has the agenda repeat a step for as long as it returns true. It should take about a millisecond
   * at most.
   */
  default void work(Rank rank, BooleanSupplier step) {
    agenda().add(rank, step);
  }

  /** Runs a task when this loop ends, if that is before its process does. */
  default void whenClosed(Runnable task) {}

  /** Unpredictable in production. */
  RandomGenerator random();

  /**
   * Runs work for one call, client or conversation, and returns false if it threw. The caller then
   * gives that one up. The work must leave nothing that others rely on half changed.
   */
  default boolean attempt(Runnable work) {
    try {
      work.run();
      return true;
    } catch (StorageException e) {
      throw e;
    } catch (RuntimeException e) {
      survive(e);
    } catch (StackOverflowError e) {
      survive(new IllegalStateException(e));
    }
    return false;
  }

  /** Hears why an {@link #attempt} failed. That is a bug, so only a server's loop goes on. */
  default void survive(RuntimeException fault) {
    throw fault;
  }

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
