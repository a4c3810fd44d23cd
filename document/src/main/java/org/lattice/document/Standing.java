package org.lattice.document;

/** Whether anyone is behind a participant's address, as a server has stated in the history. */
public enum Standing {
  /** Nothing else has been stated, or it has been taken back. */
  PRESENT,
  /** Its domain had no such account when the invitation arrived. */
  UNKNOWN,
  /** Its domain has disabled the account. */
  DISABLED,
  /** The host does not federate with its domain. */
  UNDELIVERED,
  /** Its domain cannot follow the conversation's rule level. */
  OUTDATED
}
