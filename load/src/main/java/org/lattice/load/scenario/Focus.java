package org.lattice.load.scenario;

import java.util.List;

/**
 * Which domains run as the scenario says. Each of the others is a stand-in: one node, in a process
 * that it shares, with only the load that the real domains can see.
 *
 * @param domains the real ones; empty if all are
 * @param commitMs how long a stand-in waits where a real domain would replicate and sync its log
 */
public record Focus(List<Integer> domains, double commitMs) {
  public static final Focus NONE = new Focus(List.of(), 0);

  public boolean isReal(int domain) {
    return domains.isEmpty() || domains.contains(domain);
  }
}
