package org.lattice.domain.schedule;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a node is past its capacity, as the time for which those who give it work should gather
 * it. Most of the cost of a change does not depend on its size, so fewer and larger ones let
 * everybody slow a little instead of a queue growing.
 *
 * <p>It rises only while a queue stands. A full loop alone may be a backfill, which gives way by
 * itself, and one long wait may be a pause of the collector.
 */
public final class Pressure {
  private static final Logger LOG = LoggerFactory.getLogger(Pressure.class);

  private static final long SAMPLE_NANOS = 50 * MILLI;
  private static final long IDLE_SAMPLE_NANOS = 100 * MILLI;
  private static final double WATCHFUL_SHARE = 0.5;

  private final Loop loop;
  private final Load load;
  private final LongSupplier queueNanos;
  private final Executor throughLog;
  private final IntConsumer sampled;
  private final Alarm alarm;
  private final GatherLevel level;
  private long sampledBusyNanos;
  private boolean probing;
  private long probeSentNanos;
  private long probeNanos;
  private long calmNanos;
  private int mostMillis;

  /**
   * @param queueNanos how long the oldest live work has waited in the node's own queues
   * @param throughLog runs a task after a round trip to a sibling, and so shows unread sockets
   * @param sampled hears the level, each time that it is or was above 0
   */
  public Pressure(Loop loop, LongSupplier queueNanos, Executor throughLog, IntConsumer sampled) {
    this.loop = loop;
    this.load = new Load(loop);
    this.calmNanos = loop.nanos();
    this.level = new GatherLevel(loop.nanos());
    this.queueNanos = queueNanos;
    this.throughLog = throughLog;
    this.sampled = sampled;
    this.alarm = new Alarm(loop, this::sample);
    alarm.roughlyWithin(IDLE_SAMPLE_NANOS);
  }

  /** Whether so much gathering would join a typist's keys, and not only delay them. */
  public static boolean joinsKeys(int millis) {
    return millis * MILLI >= GatherLevel.SHORTEST_NANOS;
  }

  public int gatherMillis() {
    return level.millis();
  }

  private void sample() {
    double share = load.share();
    // The average takes a third of a second to show a surge.
    boolean watchful =
        share >= WATCHFUL_SHARE
            || loop.busyNanos() - sampledBusyNanos >= WATCHFUL_SHARE * IDLE_SAMPLE_NANOS;
    sampledBusyNanos = loop.busyNanos();
    long wait = watchful ? Math.max(queueNanos.getAsLong(), probe()) : 0;
    probeNanos = watchful ? probeNanos : 0;
    int before = level.millis();
    level.sample(wait, loop.agenda().occupancy(), loop.nanos());
    int gatherMillis = level.millis();
    if (before + gatherMillis > 0) {
      loop.meters().queue("gather_ms").holds(gatherMillis);
      sampled.accept(gatherMillis);
    }
    logSpell(gatherMillis);
    alarm.roughlyWithin(watchful || gatherMillis > 0 ? SAMPLE_NANOS / 2 : IDLE_SAMPLE_NANOS);
  }

  private void logSpell(int gatherMillis) {
    mostMillis = Math.max(mostMillis, gatherMillis);
    if (gatherMillis == 0) {
      long nanos = loop.nanos() - calmNanos;
      if (mostMillis > 0 && nanos >= SECOND) {
        LOG.info(
            "Overloaded for {} ms, and asked to gather for up to {}", nanos / MILLI, mostMillis);
      }
      mostMillis = 0;
      calmNanos = loop.nanos();
    }
  }

  private long probe() {
    if (probing) {
      return Math.max(probeNanos, loop.nanos() - probeSentNanos);
    }
    probing = true;
    probeSentNanos = loop.nanos();
    long last = probeNanos;
    throughLog.execute(
        () -> {
          probing = false;
          probeNanos = loop.nanos() - probeSentNanos;
        });
    return last;
  }
}
