package org.lattice.load.report;

/**
 * A process, and its machine.
 *
 * @param real it is a real node, and no part of the rig
 */
record Site(String process, String machine, boolean real) {
  static final Site RELAY = new Site("the relay", "", false);

  /** For a client's wait that is no one process's. */
  static Site nodesOf(int domain, boolean real) {
    return new Site("domain " + domain, "", real);
  }

  /** Whether it may be that node of its domain. A stand-in is its domain's only one. */
  boolean mayBeNode(int number) {
    return !real || process.endsWith("-node" + number);
  }

  /** With one machine, its name says nothing. */
  String describe(boolean withMachine) {
    return withMachine && !machine.isEmpty() ? process + " on " + machine : process;
  }
}
