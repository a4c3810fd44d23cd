package org.lattice.platform;

/**
 * All that a node keeps, and the threads that wait for it.
 *
 * @param urgent for writes that a commit waits for
 * @param background for everything else
 */
public record Storage(Disk disk, DurableStore store, Worker urgent, Worker background) {}
