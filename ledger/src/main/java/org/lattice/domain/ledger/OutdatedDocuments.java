package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import org.lattice.platform.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the documents that an earlier release stored for long hosted conversations, before the
 * node serves. Applying an edit cannot wait for its document, so later it would stop the loop of
 * every node at once. Short histories are rebuilt when first used, and followed ones in steps.
 */
final class OutdatedDocuments {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedDocuments.class);

  /** Replaying fewer takes some milliseconds. */
  static final int LONG_VERSIONS = 4096;

  private OutdatedDocuments() {}

  static void rebuild(Ledger ledger) {
    Store store = ledger.store();
    if (store.get(Keys.REBUILT.of()) != null) {
      return;
    }
    List<String> ids = longHosted(ledger);
    if (!ids.isEmpty()) {
      LOG.info("Bringing {} long conversations' documents up to date before serving", ids.size());
    }
    for (String id : ids) {
      ConversationCopy copy = ledger.conversation(id);
      ledger.documents().of(copy);
      ledger.cache().putAway(copy);
    }
    store.write(new Store.Batch().put(Keys.REBUILT.of(), Keys.NOTHING));
  }

  private static List<String> longHosted(Ledger ledger) {
    List<String> ids = new ArrayList<>();
    HostedRows rows = new HostedRows(ledger, LONG_VERSIONS);
    while (rows.visitSome(ids::add)) {
      // The node does not serve yet, so nobody waits between the steps.
    }
    return ids;
  }
}
