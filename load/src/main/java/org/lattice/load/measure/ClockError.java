package org.lattice.load.measure;

/**
 * How well a part knew the run's clock.
 *
 * @param uncertaintyMs the most that its exchanges with the board allow it to have been off
 * @param driftMs how far the part's own clock moved against the run's; this is corrected
 * @param wallOffsetMs how far its wall clock stood from the board's; no figure depends on this
 */
public record ClockError(double uncertaintyMs, double driftMs, double wallOffsetMs) {
  public static final ClockError NONE = new ClockError(0, 0, 0);

  public ClockError worst(ClockError other) {
    return new ClockError(
        Math.max(uncertaintyMs, other.uncertaintyMs),
        Math.max(driftMs, other.driftMs),
        Math.max(wallOffsetMs, other.wallOffsetMs));
  }
}
