package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.Store;

/** One walk through all conversations' rows, for those with history that is not packed. */
final class PackSweep {
  private static final int ROWS_PER_STEP = 2048;

  /** Packing so many versions frees about 300 MB. */
  private static final long MANY_VERSIONS = 4_000_000;

  private static final int LARGE_PART = 10;

  private byte[] from = Keys.CONVERSATION.of();
  private int rows = ROWS_PER_STEP;
  private long versions;
  private long looseVersions;

  boolean isOver() {
    return rows < ROWS_PER_STEP;
  }

  /**
   * As after an upgrade. The old blocks then lie where no ordinary compaction reaches them soon.
   */
  boolean foundMuch() {
    return looseVersions >= Math.max(MANY_VERSIONS, versions / LARGE_PART);
  }

  /** For any thread. */
  List<String> findSome(Store store) {
    List<String> found = new ArrayList<>();
    rows = 0;
    store.scan(
        from,
        Keys.end(Keys.CONVERSATION.of()),
        (key, value) -> {
          from = Keys.next(key);
          ConversationRow row = Stored.parse(ConversationRow.parser(), value);
          versions += row.getVersion();
          if (row.getPackedVersion() < row.getVersion()) {
            looseVersions += row.getVersion() - row.getPackedVersion();
            found.add(Keys.name(key, 1));
          }
          return ++rows < ROWS_PER_STEP;
        });
    return found;
  }
}
