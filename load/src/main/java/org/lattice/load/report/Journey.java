package org.lattice.load.report;

import java.util.List;

/**
 * One traced sample: an action's way from its scheduled time to a viewer, or back to its typist.
 *
 * @param viewers the group that it reached, which for {@code SAVED} is the typist's
 * @param weight how many viewers it stands for
 * @param relayMicros the delay and mean jitter of the links that it crossed
 * @param legs each begins where the last ended, so they add up to the whole
 */
record Journey(
    End end,
    int typists,
    int viewers,
    double weight,
    long scheduledMicros,
    long relayMicros,
    int commits,
    List<Leg> legs) {

  /** The report's three kinds of sample. */
  enum End {
    DELIVERED,
    DELIVERED_LOCALLY,
    SAVED
  }

  /** {@code site} is where it ended, or the relay. */
  record Leg(Wait kind, Site site, long fromMicros, long toMicros) {
    long micros() {
      return toMicros - fromMicros;
    }
  }

  long micros() {
    return legs.getLast().toMicros() - scheduledMicros;
  }

  /** Whether they account for most of what it took beyond the relay's delay. */
  boolean waitedForRealNodes() {
    return 2 * microsInRealNodes() > micros() - relayMicros;
  }

  long microsInRealNodes() {
    return legs.stream().filter(leg -> leg.site().real()).mapToLong(Leg::micros).sum();
  }
}
