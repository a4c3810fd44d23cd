package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.platform.Store;

/**
 * Which scrubs one node's store has had. A disk from the middle of a scrub can return once that has
 * finished, and catch up by the log, so the domain's word is not enough. No decision goes by these
 * rows.
 */
public final class OwnScrubs {
  private OwnScrubs() {}

  /** The last finished scrub that this store has surely had. Before format 7 that is not noted. */
  public static long had(Ledger ledger) {
    ScrubRow scrubs = ledger.erasures().scrubs();
    if (!scrubs.getRenewed()) {
      return scrubs.getFinished();
    }
    byte[] row = ledger.store().get(Keys.OWN_SCRUB.of());
    return row == null ? 0 : Math.min(Longs.fromByteArray(row), scrubs.getFinished());
  }

  public static void note(Ledger ledger, long done) {
    ScrubRow scrubs = ledger.erasures().scrubs();
    if (!scrubs.getRenewed()) {
      return;
    }
    Store.Batch rows = new Store.Batch().put(Keys.OWN_SCRUB.of(), Longs.toByteArray(done));
    if (done >= scrubs.getFinished()) {
      byte[] table = Keys.OWED_JOB.of();
      ledger.store().scanSizes(table, Keys.end(table), (key, _) -> rows.delete(key).size() > 0);
    }
    ledger.store().write(rows);
  }

  /** The domain is done with a conversation's job, which needed that scrub. */
  static void endJob(Ledger ledger, String conversation, long scrub, Store.Batch rows) {
    byte[] key = Keys.BLANKING_JOB.of(conversation);
    byte[] job = ledger.store().get(key);
    if (job != null && ledger.erasures().scrubs().getRenewed() && had(ledger) < scrub) {
      rows.put(Keys.OWED_JOB.of(conversation), job);
    }
    rows.delete(key);
  }

  /** What this store's history may still need. */
  static byte @Nullable [] job(Store store, String conversation) {
    byte[] job = store.get(Keys.BLANKING_JOB.of(conversation));
    return job != null ? job : store.get(Keys.OWED_JOB.of(conversation));
  }
}
