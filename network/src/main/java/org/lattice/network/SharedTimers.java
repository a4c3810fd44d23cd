package org.lattice.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.Map;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;

/**
 * One timer for all the tasks that are due at one time. Every conversation in which someone types
 * keeps a few alarms, and a queue of thousands costs each several cache misses. Used on the loop.
 */
final class SharedTimers {
  private final NettyLoop loop;
  private final Map<Long, Chain<Waiting>> byTime = new HashMap<>();

  private static final class Waiting extends Chain.Link<Waiting> {
    final Runnable task;

    Waiting(Runnable task) {
      this.task = task;
    }
  }

  SharedTimers(NettyLoop loop) {
    this.loop = loop;
  }

  Loop.Timer add(long dueNanos, Runnable task) {
    Chain<Waiting> all = byTime.computeIfAbsent(dueNanos, this::begin);
    Waiting waiting = new Waiting(task);
    all.moveToEnd(waiting);
    return () -> all.remove(waiting);
  }

  private Chain<Waiting> begin(long dueNanos) {
    Chain<Waiting> all = new Chain<>();
    var _ =
        loop.eventLoop().schedule(() -> ring(dueNanos, all), dueNanos - loop.nanos(), NANOSECONDS);
    return all;
  }

  private void ring(long dueNanos, Chain<Waiting> all) {
    byTime.remove(dueNanos);
    for (Waiting next = all.first(); next != null; next = all.first()) {
      all.remove(next);
      loop.guard(next.task);
    }
  }
}
