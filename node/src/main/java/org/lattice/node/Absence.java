package org.lattice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how much of the time the process cannot run at all, as when its host runs other guests.
 * Linux counts what a host admits to. For the rest a thread sleeps, and each waking is a sample:
 * was it later than its wait for a core explains? So the node's own load does not count, however
 * high. See journal/a-node-at-half-speed.md.
 */
final class Absence {
  private static final Path SCHEDULING = Path.of("/proc/thread-self/schedstat");

  private static final Path TICKS = Path.of("/proc/stat");
  private static final int WAKINGS_PER_COUNT = 20;
  private static final double COUNT_WEIGHT = 0.25;

  /** Two cores, for that long. A nearly idle guest's wakings would count as a large theft. */
  private static final long LEAST_WANTED_TICKS = 200;

  /** Sleeps are uneven, so that they cannot fall into step with a host's turns. */
  private static final long LEAST_SLEEP_NANOS = MILLISECONDS.toNanos(30);

  private static final long MOST_SLEEP_NANOS = MILLISECONDS.toNanos(70);

  /** Waking an idle virtual core may take nearly this long on a healthy host. */
  private static final long LEAST_LATE_NANOS = MILLISECONDS.toNanos(3);

  /** No sample weighs more, so that a pause or two are not taken for a slow machine. */
  private static final long MOST_SAMPLE_NANOS = MILLISECONDS.toNanos(250);

  private static final double MEMORY_NANOS = (double) MILLISECONDS.toNanos(3000);

  private volatile double lateShare;
  private volatile double stolenShare;
  private volatile boolean stopped;

  /** The hundredths of a second for which the machine's cores had work, and that it did not get. */
  record Ticks(long wanted, long stolen) {
    /** From the first line of /proc/stat. */
    static Ticks parse(String line) {
      long[] ticks =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(line)
              .skip(1)
              .mapToLong(Long::parseLong)
              .toArray();
      // User, nice, system, idle, waiting for disks, interrupts, soft interrupts, stolen.
      return new Ticks(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6] + ticks[7], ticks[7]);
    }
  }

  /** Of the last few seconds, from 0 to 1. Any thread. */
  double share() {
    return Math.max(lateShare, stolenShare);
  }

  void woke(long sleptNanos, long lateNanos) {
    double weight = Math.min(sleptNanos + lateNanos, MOST_SAMPLE_NANOS) / MEMORY_NANOS;
    lateShare = toward(lateShare, lateNanos >= LEAST_LATE_NANOS ? 1 : 0, weight);
  }

  /** About a second apart. */
  void counted(Ticks before, Ticks now) {
    double wanted = (double) Math.max(LEAST_WANTED_TICKS, now.wanted() - before.wanted());
    double sample = Math.clamp((now.stolen() - before.stolen()) / wanted, 0, 1);
    stolenShare = toward(stolenShare, sample, COUNT_WEIGHT);
  }

  private static double toward(double average, double sample, double weight) {
    return average + weight * (sample - average);
  }

  /** Only Linux tells a wait for a core from an absence. */
  void start() {
    if (Files.isReadable(SCHEDULING) && Files.isReadable(TICKS)) {
      Thread.ofPlatform().name("absence").daemon().start(this::keepMeasuring);
    }
  }

  void stop() {
    stopped = true;
  }

  private void keepMeasuring() {
    while (!stopped) {
      try {
        measureASecond();
      } catch (IOException _) {
        LockSupport.parkNanos(MOST_SLEEP_NANOS); // The process may be out of files for a while.
      }
    }
  }

  private void measureASecond() throws IOException {
    Ticks before = ticks();
    long queued = queuedNanos();
    for (int waking = 0; waking < WAKINGS_PER_COUNT; waking++) {
      long sleep = ThreadLocalRandom.current().nextLong(LEAST_SLEEP_NANOS, MOST_SLEEP_NANOS);
      long due = System.nanoTime() + sleep;
      LockSupport.parkNanos(sleep);
      long late = System.nanoTime() - due;
      long queuedBefore = queued;
      queued = queuedNanos();
      woke(sleep, Math.max(0, late - (queued - queuedBefore)));
    }
    counted(before, ticks());
  }

  private static Ticks ticks() throws IOException {
    return Ticks.parse(Files.readAllLines(TICKS).getFirst());
  }

  /** How long this thread has waited for a core, in all. */
  private static long queuedNanos() throws IOException {
    return Long.parseLong(Splitter.on(' ').splitToList(Files.readString(SCHEDULING)).get(1));
  }
}
