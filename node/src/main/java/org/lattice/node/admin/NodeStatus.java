package org.lattice.node.admin;

/**
 * One node's view of its domain.
 *
 * @param leader -1 if the node knows of none
 */
public record NodeStatus(
    String domain,
    int node,
    long term,
    int leader,
    boolean leading,
    boolean serving,
    String state) {}
