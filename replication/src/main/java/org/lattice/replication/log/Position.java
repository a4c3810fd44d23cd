package org.lattice.replication.log;

/** Names one entry of the log. */
public record Position(long index, int term) {
  /** Before the first entry of a new domain. */
  public static final Position START = new Position(0, 0);
}
