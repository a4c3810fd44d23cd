package org.lattice.domain.session;

/** What all of one account's sessions on this node have together. */
final class AccountUse {
  int sessions;

  /** Submitted deltas that have no answer yet. */
  long runBytes;
}
