package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.jspecify.annotations.Nullable;

/**
 * The pace of this domain's own connection to the relay. A queue that only one peer reports may as
 * well be on that peer's. So what was cut for it becomes that link's own affair as soon as it would
 * hold up something urgent for another. Links are named by their own pacers.
 */
final class SharedPace {
  /** Two links that report a like queue within this time of each other have met the same one. */
  private static final long TOGETHER_NANOS = 2 * SECOND;

  private static final long NOTICED_NANOS = 100 * MILLI;

  private final Pacer pacer;
  private @Nullable Report last;
  private @Nullable Report lastOfAnother;
  private @Nullable Pacer loneWitness;

  private record Report(Pacer link, long queueNanos, long nanos) {}

  SharedPace(Pacer pacer) {
    this.pacer = pacer;
  }

  Pacer pacer() {
    return pacer;
  }

  void reported(Pacer link, long queueNanos, long roundTripNanos, long now) {
    if (last != null && !last.link().equals(link)) {
      lastOfAnother = last;
    }
    last = new Report(link, queueNanos, now);
    if (pacer.reported(queueNanos, roundTripNanos, now)) {
      boolean confirmed =
          lastOfAnother != null
              && now - lastOfAnother.nanos() < TOGETHER_NANOS
              && lastOfAnother.queueNanos() > queueNanos / 4;
      loneWitness = confirmed ? null : link;
    }
  }

  /** This link has something urgent to send. */
  void needed(Pacer link, long now) {
    if (loneWitness != null && !loneWitness.equals(link) && pacer.aheadNanos(now) > NOTICED_NANOS) {
      pacer.handCutsTo(loneWitness, now);
      loneWitness = null;
    }
  }
}
