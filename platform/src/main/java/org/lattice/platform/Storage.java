package org.lattice.platform;

import java.nio.ByteBuffer;

/**
 * All that a node keeps, and the threads that wait for it.
 *
 * @param disk holds the log
 * @param beside holds what must outlast a failure of all the log's files
 * @param memory outlasts the process, but not a reboot, and is not rolled back with a disk. It may
 *     be all zeros at any start
 * @param urgent for writes that a commit waits for
 * @param background for everything else
 * @param setAside blocks. Moves the closed log and store to where an operator finds them, and
 *     leaves both empty
 */
public record Storage(
    Disk disk,
    Disk beside,
    DurableStore store,
    ByteBuffer memory,
    Worker urgent,
    Worker background,
    Runnable setAside) {
  public static final int MEMORY_BYTES = 18 << 10;
}
