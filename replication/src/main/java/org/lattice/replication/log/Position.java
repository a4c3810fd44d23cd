package org.lattice.replication.log;

/** Names one entry of the log. */
public record Position(long index, int term) {
  /** Before the first entry of a new domain. */
  public static final Position START = new Position(0, 0);

  /** A domain ran on after its backup, so a restore skips to the next multiple of this index. */
  public static final long RESTORE_GAP = 1L << 40;
}
