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
  public long firstAmbiguous(Book book) {
    if (!any || !book.hosted()) {
      return Long.MAX_VALUE;
    }
    return book.reorderedFrom != 0 ? book.reorderedFrom : book.version + 1;
  }

  /** The book is about to grow. */
  void extending(Book book) {
    if (any && book.hosted() && book.reorderedFrom == 0 && store.get(Keys.RECOVERY.of()) == null) {
      book.reorderedFrom = book.version + 1;
    }
  }
}
