package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Chores;
import org.lattice.platform.Loop;

/**
 * Decides which link sends its next bulk frame, and when. Links take turns, urgent work first. Each
 * has its own pace, for the peer's connection, and all share one more, for ours.
 */
public final class Bulk {
  private static final int LEAST_FRAME_BYTES = 4 << 10;
  private static final int MOST_FRAME_BYTES = 48 << 10;
  private static final int MOST_OWED_BYTES = 256 << 10;
  private static final int FRAMES_PER_SECOND = 400;
  private static final long WATCH_NANOS = 50 * MILLI;

  /** A peer says itself what is urgent, so that must not shut out everything else. */
  private static final int ORDINARY_EVERY = 8;

  private final Loop loop;
  private final Chores chores;
  private final Pacer shared;
  private final Alarm wake;
  private final LinkedHashSet<Queue> urgent = new LinkedHashSet<>();
  private final LinkedHashSet<Queue> ordinary = new LinkedHashSet<>();
  private boolean running;
  private long watchedUntilNanos;
  private long steps;

  /** What urgent jobs may send without waiting for the shared pace. */
  private long owedBytes;

  /** Work that sends bulk frames. */
  public interface Job {
    /** Sends at most one frame of about this size. Returns whether more remains. */
    boolean step(int bytes);

    /** Whether a job that is already queued does the same, so that this one can be dropped. */
    default boolean repeats(Job queued) {
      return false;
    }

    /** Whether the peer has given up on a job that is still queued, and wants this one instead. */
    default boolean replaces(Job queued) {
      return false;
    }
  }

  /** One link's jobs of one urgency. */
  static final class Queue {
    final Pacer pacer;
    final boolean urgent;
    final ArrayDeque<Job> jobs = new ArrayDeque<>(0);

    Queue(Pacer pacer, boolean urgent) {
      this.pacer = pacer;
      this.urgent = urgent;
    }
  }

  Bulk(Loop loop, Chores chores) {
    this.loop = loop;
    this.chores = chores;
    this.shared = new Pacer(4 << 20, 0.2, loop.nanos());
    this.watchedUntilNanos = loop.nanos();
    this.wake = new Alarm(loop, this::run);
  }

  /**
   * Whether work that will send much as live traffic may go ahead. It comes before the jobs, and
   * may take the pace up to its next chance.
   */
  public boolean hasRoom(long nextChanceNanos) {
    return shared.waitNanos(loop.nanos()) <= nextChanceNanos;
  }

  /**
   * Counts such traffic against the shared pace. Urgent jobs are owed as much again: a member that
   * waits for a pull can show nothing that is pushed meanwhile.
   */
  public void spend(long bytes) {
    if (bytes > 0) {
      shared.sent(bytes, loop.nanos());
      watchedUntilNanos = loop.nanos() + WATCH_NANOS;
      if (!urgent.isEmpty()) {
        owedBytes = Math.min(MOST_OWED_BYTES, owedBytes + bytes);
        run();
      }
    }
  }

  /** Whether live frames should ask for their delay to be reported, as bulk frames do. */
  boolean isWatching() {
    return watchedUntilNanos - loop.nanos() > 0;
  }

  Pacer shared() {
    return shared;
  }

  /**
   * Peers ask again when answers are slow. Answering every request would make them slower still.
   */
  void add(Queue queue, Job job) {
    if (queue.jobs.stream().anyMatch(job::repeats)) {
      return;
    }
    queue.jobs.removeIf(job::replaces);
    queue.jobs.add(job);
    (queue.urgent ? urgent : ordinary).add(queue);
    run();
  }

  private void run() {
    if (!running) {
      running = true;
      chores.add(() -> running = step());
    }
  }

  private boolean step() {
    if (urgent.isEmpty() && ordinary.isEmpty()) {
      return false;
    }
    long now = loop.nanos();
    long wait = shared.waitNanos(now);
    Queue queue = wait == 0 ? next(now) : nextOwed(wait, now);
    if (queue == null) {
      return false;
    }
    double rate = Math.min(shared.bytesPerSecond(), 4 * queue.pacer.bytesPerSecond());
    int bytes = Math.clamp((long) rate / FRAMES_PER_SECOND, LEAST_FRAME_BYTES, MOST_FRAME_BYTES);
    Job job = queue.jobs.remove();
    long sentBefore = shared.sentBytes();
    boolean more = job.step(bytes);
    if (wait > 0) {
      owedBytes -= shared.sentBytes() - sentBefore;
    }
    if (more) {
      // Urgent jobs take turns, so that a large one hides no small one. Others finish in order.
      if (queue.urgent) {
        queue.jobs.addLast(job);
      } else {
        queue.jobs.addFirst(job);
      }
    }
    LinkedHashSet<Queue> turns = queue.urgent ? urgent : ordinary;
    if (queue.jobs.isEmpty()) {
      turns.remove(queue);
    } else {
      turns.addLast(queue);
    }
    return true;
  }

  private @Nullable Queue next(long now) {
    boolean urgentFirst = ++steps % ORDINARY_EVERY != 0;
    Queue queue = ready(urgentFirst ? urgent : ordinary, now);
    return queue != null ? queue : ready(urgentFirst ? ordinary : urgent, now);
  }

  private @Nullable Queue nextOwed(long waitNanos, long now) {
    wake.within(waitNanos);
    return owedBytes > 0 ? ready(urgent, now) : null;
  }

  private @Nullable Queue ready(Iterable<Queue> turns, long now) {
    for (Queue queue : turns) {
      long wait = queue.pacer.waitNanos(now);
      if (wait == 0) {
        return queue;
      }
      wake.within(wait);
    }
    return null;
  }
}
