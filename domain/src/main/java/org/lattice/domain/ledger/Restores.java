package org.lattice.domain.ledger;

import org.lattice.platform.Store;

/**
 * Which versions a restore from backup may have given a second meaning. A restored host gets back
 * what other domains hold, and then numbers new entries as it once numbered those that it lost.
 */
public final class Restores {
  private final Store store;
  private boolean any;

  Restores(Store store) {
    this.store = store;
  }

  void open() {
    any = store.get(Keys.RESTORED.of()) != null;
  }

  /** Whether the domain has ever been restored. */
  public boolean any() {
    return any;
  }

  /** The first version whose number may have been another entry's. It may be yet to come. */
  public long firstAmbiguous(ConversationCopy copy) {
    if (!any || !copy.hosted()) {
      return Long.MAX_VALUE;
    }
    return copy.reorderedFrom != 0 ? copy.reorderedFrom : copy.version + 1;
  }

  /** The copy is about to grow. */
  void extending(ConversationCopy copy) {
    if (any && copy.hosted() && copy.reorderedFrom == 0 && store.get(Keys.RECOVERY.of()) == null) {
      copy.reorderedFrom = copy.version + 1;
    }
  }
}
