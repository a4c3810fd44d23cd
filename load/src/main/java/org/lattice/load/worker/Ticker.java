package org.lattice.load.worker;

import java.util.List;
import org.lattice.load.measure.Activity;

/** Logs how a worker's typists fare, so that a long run that goes badly can be stopped early. */
final class Ticker {
  private static final long EVERY_MICROS = 5_000_000;

  private Ticker() {}

  static void start(List<Lane> lanes, Stage stage) {
    Thread.startVirtualThread(
        () -> {
          try {
            for (long next = stage.timeline().beginMicros(0) + EVERY_MICROS;
                ;
                next += EVERY_MICROS) {
              stage.clock().sleepUntil(next);
              if (next >= stage.timeline().endMicros()) {
                return;
              }
              log(lanes, stage);
            }
          } catch (InterruptedException _) {
            // The process is ending.
          }
        });
  }

  private static void log(List<Lane> lanes, Stage stage) {
    Activity recent = Activity.empty();
    lanes.forEach(lane -> recent.add(lane.loop.call(lane::takeRecent)));
    WorkerMain.log(
        "%d actions, lag p99 %.1f ms; %d saved, p50 %.0f p99 %.0f max %.0f ms; %d disconnects so far"
            .formatted(
                recent.actions(),
                recent.scheduleLag().percentileMs(99),
                recent.saved().samples(),
                recent.saved().percentileMs(50),
                recent.saved().percentileMs(99),
                recent.saved().percentileMs(100),
                stage.troubles().disconnects().values().stream().mapToLong(n -> n).sum()));
  }
}
