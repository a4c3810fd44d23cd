package org.lattice.load.scenario;

import org.jspecify.annotations.Nullable;

/**
 * What the command line changes in a run.
 *
 * @param typists multiplies the count of every typing group
 * @param readers multiplies the count of every other group
 * @param rate multiplies every group's rate
 * @param copiesRead the share of conversations whose every copy the final check reads in full
 * @param likeBrowsers whether clients share their cursors and watch their inboxes
 */
public record Overrides(
    @Nullable Long seed,
    double typists,
    double readers,
    double rate,
    double copiesRead,
    boolean likeBrowsers,
    Focus focus,
    Cuts cuts,
    Conditions conditions) {
  public static final Overrides NONE =
      new Overrides(null, 1, 1, 1, 1, false, Focus.NONE, Cuts.NONE, Conditions.PLAIN);
}
