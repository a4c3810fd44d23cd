package org.lattice.platform;

/**
 * All that a node keeps, and the threads that wait for it.
 *
 * @param disk holds the log
 * @param beside holds what must outlast a failure of all the log's files
 * @param urgent for writes that a commit waits for
 * @param background for everything else
 */
public record Storage(
    Disk disk, Disk beside, DurableStore store, Worker urgent, Worker background) {}
