package org.lattice.domain.inbox;

import org.lattice.domain.ledger.Keys;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/**
 * Deletes the search filters of release 0.3.0. A node may still go back to that, which reads a
 * conversation that has no filter, and makes one again.
 */
final class OldFilters {
  private static final int ROWS_PER_STEP = 32;

  private OldFilters() {}

  static void delete(Loop loop, Store store) {
    byte[][] from = {Keys.TRIGRAMS.of()};
    new BackgroundWork(loop)
        .add(
            () -> {
              Store.Batch batch = new Store.Batch();
              store.scan(
                  from[0],
                  Keys.end(Keys.TRIGRAMS.of()),
                  (key, _) -> batch.delete(key).size() < ROWS_PER_STEP);
              if (batch.size() > 0) {
                store.write(batch);
                from[0] = batch.key(batch.size() - 1);
              }
              return batch.size() == ROWS_PER_STEP;
            });
  }
}
