package org.lattice.domain.link;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The numbers of the packets that are done with, and the tasks that wait for all up to one. */
final class HandledPackets {
  private final NumberSet numbers = new NumberSet();
  private final TreeMap<Long, List<Runnable>> waiting = new TreeMap<>();
  private int waitingTasks;

  /** The packet of the one replaceable task that is among the waiting, or 0. */
  private long heldNumber;

  private long newestNumber;
  private @Nullable Runnable newest;

  boolean contains(long number) {
    return numbers.contains(number);
  }

  int waitingTasks() {
    return waitingTasks;
  }

  void whenThrough(long number, Runnable task) {
    waiting.computeIfAbsent(number, _ -> new ArrayList<>(1)).add(task);
    waitingTasks++;
  }

  /**
   * For a task that a later packet's makes needless. Only the oldest and the newest are kept: with
   * the newest alone, none would run while some earlier packet is always waiting.
   */
  void whenThroughUnlessReplaced(long number, Runnable task) {
    if (heldNumber == 0) {
      heldNumber = number;
      newestNumber = number;
      whenThrough(
          number,
          () -> {
            holdNewest();
            task.run();
          });
    } else if (number < heldNumber) {
      whenThrough(number, task);
    } else if (number > newestNumber) {
      newestNumber = number;
      newest = task;
    }
  }

  private void holdNewest() {
    Runnable next = newest;
    newest = null;
    heldNumber = 0;
    if (next != null) {
      whenThroughUnlessReplaced(newestNumber, next);
    }
  }

  void add(long number) {
    numbers.add(number);
    while (!waiting.isEmpty() && waiting.firstKey() <= numbers.through()) {
      List<Runnable> tasks = waiting.pollFirstEntry().getValue();
      waitingTasks -= tasks.size();
      tasks.forEach(Runnable::run);
    }
  }
}
