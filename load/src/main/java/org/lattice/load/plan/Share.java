package org.lattice.load.plan;

/** The part of a run's load that falls to worker {@code index} of {@code workers}. */
public record Share(int index, int workers) {
  /** Whether it makes the domain's accounts, and creates and fills what the domain hosts. */
  public boolean tends(int domain) {
    return domain % workers == index;
  }

  /** Whether it compares the domains' copies of the conversations in one bucket of the audit. */
  public boolean compares(int bucket) {
    return bucket % workers == index;
  }
}
