package org.lattice.load.scenario;

import org.jspecify.annotations.Nullable;

/**
 * What the command line changes in a scenario.
 *
 * @param typists multiplies the count of every typing group
 * @param rate multiplies every group's rate
 */
public record Overrides(@Nullable Long seed, double typists, double rate) {
  public static final Overrides NONE = new Overrides(null, 1, 1);
}
