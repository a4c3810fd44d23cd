package org.lattice.replication.raft;

/** When three empty nodes begin a new log. They look the same if they have lost an old one. */
public enum Beginning {
  AT_ONCE,
  /** Once an operator has told one of them to. */
  ON_COMMAND,
  /** The node knows that there has been one. */
  NEVER
}
