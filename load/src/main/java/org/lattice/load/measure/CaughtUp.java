package org.lattice.load.measure;

/**
 * When a domain was seen to hold all that was due in a catch-up phase.
 *
 * @param copies how many of its conversations were waited for
 */
public record CaughtUp(long micros, int copies) {
  public CaughtUp and(CaughtUp other) {
    return new CaughtUp(Math.max(micros, other.micros), copies + other.copies);
  }
}
