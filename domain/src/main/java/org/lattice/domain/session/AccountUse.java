package org.lattice.domain.session;

import java.util.LinkedHashSet;
import java.util.Set;

/** What all of one account's sessions in this copy of the shard have together. */
final class AccountUse {
  final Set<Session> sessions = new LinkedHashSet<>(2);

  /** Submitted deltas that have no answer yet. */
  long runBytes;
}
