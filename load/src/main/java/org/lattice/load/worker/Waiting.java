package org.lattice.load.worker;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.lattice.load.support.BenchException;

/** Waits for work that has no deadline, but must keep moving. */
final class Waiting {
  static final Duration STALL = Duration.ofMinutes(2);

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration LOG_EVERY = Duration.ofSeconds(5);

  private Waiting() {}

  /** Fails if the count stands still for long, or on a fatal problem. */
  static void untilNone(String what, LongSupplier count, Problems problems)
      throws InterruptedException {
    untilNone(what, count, problems, STALL, () -> "");
  }

  /** The {@code details} follow the count, in the log and in a failure. */
  static void untilNone(
      String what, LongSupplier count, Problems problems, Duration stall, Supplier<String> details)
      throws InterruptedException {
    long movedAt = System.nanoTime();
    long loggedAt = movedAt;
    long last = -1;
    for (long left = count.getAsLong(); left > 0; left = count.getAsLong()) {
      problems.failIfFatal();
      long now = System.nanoTime();
      if (left != last) {
        last = left;
        movedAt = now;
      } else if (now - movedAt > stall.toNanos()) {
        throw new BenchException(
            "no progress for %d s, with %d %s%s; disconnects so far: %s"
                .formatted(stall.toSeconds(), left, what, details.get(), problems.disconnects()));
      }
      if (now - loggedAt > LOG_EVERY.toNanos()) {
        loggedAt = now;
        WorkerMain.log(left + " " + what + details.get());
      }
      Thread.sleep(POLL);
    }
  }
}
