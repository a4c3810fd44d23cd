package org.lattice.domain.standing;

import org.lattice.domain.ledger.ConversationCopy;

/** Finds out whether followed copies hold all that their hosts have, for one who asks often. */
public interface CurrentCopies {
  boolean isCurrent(ConversationCopy copy, String address);
}
