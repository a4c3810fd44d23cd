package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;

/**
 * One client of a run.
 *
 * @param index its place among all the run's clients
 * @param number its place in its group
 * @param conversations the indexes of those that it keeps open, in the order that it types in them
 * @param drawState its stream's state once those are chosen, where its actions' draws begin
 */
public record ClientPlan(
    int index,
    int group,
    int number,
    int domain,
    int account,
    ImmutableIntArray conversations,
    long drawState) {

  public String address() {
    return Naming.address(domain, account);
  }
}
