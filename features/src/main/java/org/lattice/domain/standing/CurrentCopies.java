package org.lattice.domain.standing;

import org.lattice.domain.ledger.ConversationCopy;

/** Finds out whether followed copies hold all that their hosts have, for one who asks often. */
public interface CurrentCopies {
  boolean isCurrent(ConversationCopy copy, String address);

  /** A time on the host's clock, as this node's clock would have shown it. */
  long onOwnClock(String host, long millis);
}
