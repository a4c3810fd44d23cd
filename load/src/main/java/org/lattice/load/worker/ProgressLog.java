package org.lattice.load.worker;

import java.util.List;
import org.lattice.load.measure.Activity;

/** Logs how a worker's typists fare, so that a long run that goes badly can be stopped early. */
final class ProgressLog {
  private static final long EVERY_MICROS = 5_000_000;

  private ProgressLog() {}

  static void start(List<ClientThread> threads, WorkerContext context) {
    Thread.startVirtualThread(
        () -> {
          try {
            for (long next = context.timeline().beginMicros(0) + EVERY_MICROS;
                ;
                next += EVERY_MICROS) {
              context.clock().sleepUntil(next);
              if (next >= context.timeline().endMicros()) {
                return;
              }
              log(threads, context);
            }
          } catch (InterruptedException _) {
            // The process is ending.
          }
        });
  }

  private static void log(List<ClientThread> threads, WorkerContext context) {
    Activity recent = Activity.empty();
    threads.forEach(thread -> recent.add(thread.loop.call(thread::takeRecent)));
    WorkerMain.log(
        "%d actions, lag p99 %.1f ms; %d saved, p50 %.0f p99 %.0f max %.0f ms; %d disconnects so far"
            .formatted(
                recent.actions(),
                recent.scheduleLag().percentileMs(99),
                recent.saved().samples(),
                recent.saved().percentileMs(50),
                recent.saved().percentileMs(99),
                recent.saved().percentileMs(100),
                context.problems().disconnects().values().stream().mapToLong(n -> n).sum()));
  }
}
