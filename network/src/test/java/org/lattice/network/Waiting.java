package org.lattice.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;

/** Waits for other threads. The limit only keeps a broken test from hanging. */
final class Waiting {
  private static final int LIMIT_SECONDS = 60;

  private Waiting() {}

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(LIMIT_SECONDS, SECONDS);
    if (item == null) {
      throw new AssertionError("nothing arrived");
    }
    return item;
  }

  static void until(BooleanSupplier condition) throws InterruptedException {
    for (int waitedMs = 0; !condition.getAsBoolean(); waitedMs += 5) {
      if (waitedMs > LIMIT_SECONDS * 1000) {
        throw new AssertionError("the condition never held");
      }
      Thread.sleep(5);
    }
  }
}
