package org.lattice.node.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Begins a crowd's calls together. Most of a call's cost is in the messages that it causes between
 * threads and nodes, and calls that begin in one turn share those. See journal/calls-in-waves.md.
 */
final class Waves {
  /** With fewer under way, a call begins at once. */
  static final int LEAST_CROWD = 32;

  /** So callers who each wait for their last answer are held to no less than 8,000 a second. */
  private static final int CALLS_PER_MILLI = 8;

  static final int LONGEST_GAP_MILLIS = 32;

  private final Loop loop;
  private final Alarm next;
  private List<CompletableFuture<OptionalInt>> waiting = new ArrayList<>();
  private int underWay;
  private int count;

  Waves(Loop loop) {
    this.loop = loop;
    this.next = new Alarm(loop, this::begin);
  }

  /** The call is given its wave's number, if it has one. It must complete on the loop. */
  <T> CompletableFuture<T> join(Function<OptionalInt, CompletableFuture<T>> call) {
    CompletableFuture<OptionalInt> begun = new CompletableFuture<>();
    if (++underWay < LEAST_CROWD) {
      begun.complete(OptionalInt.empty());
    } else {
      waiting.add(begun);
      // By the clock, so that the waves of all nodes reach a shard together.
      int gap = Math.min(LONGEST_GAP_MILLIS, Integer.highestOneBit(underWay / CALLS_PER_MILLI));
      next.within(MILLISECONDS.toNanos(gap - Math.floorMod(loop.wallMillis(), gap)));
    }
    return begun.thenCompose(call).whenComplete((_, _) -> underWay--);
  }

  private void begin() {
    List<CompletableFuture<OptionalInt>> wave = waiting;
    waiting = new ArrayList<>();
    OptionalInt number = OptionalInt.of(count++);
    wave.forEach(call -> call.complete(number));
  }
}
