package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;

/**
 * One client of a run.
 *
 * @param index its place among all the run's clients
 * @param number its place in its group
 * @param conversations the indexes of those that it keeps open, in the order that it types in them
 * @param slots for each conversation that it drew, its place in {@code conversations}, or {@link
 *     #LEFT_OUT}
 * @param drawState its stream's state once those are chosen, where its actions' draws begin
 */
public record ClientPlan(
    int index,
    int group,
    int number,
    int domain,
    int account,
    ImmutableIntArray conversations,
    ImmutableIntArray slots,
    long drawState) {
  /** A conversation that a focused run does without. */
  static final int LEFT_OUT = -1;

  public String address() {
    return Naming.address(domain, account);
  }
}
