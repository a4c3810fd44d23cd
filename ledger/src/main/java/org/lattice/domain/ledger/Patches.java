package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;

/**
 * Followers' segments of hosted history, which are served in place of blocks that lack an author's
 * signature. Release 0.3.0 left such blocks when it cut a history without a {@link Seam}.
 */
public final class Patches {
  private Patches() {}

  /** One that holds the entry after a version. No later cut has outdated it. */
  public static @Nullable Segment after(
      Store store, Histories histories, ConversationCopy copy, long version) {
    if (copy.retreatIndex == 0 || !copy.hosted()) {
      return null;
    }
    List<Segment> found = new ArrayList<>();
    store.scan(
        Keys.PATCH.of(copy.id(), version + 1),
        Keys.PATCH.of(copy.id(), Math.min(copy.version, version + Segment.MOST_ENTRIES) + 1),
        (_, row) -> found.add(Stored.segment(Stored.wrap(row))));
    return found.stream()
        .filter(patch -> patch.after() <= version)
        .filter(patch -> patch.endHash().equals(histories.hashAt(copy, patch.end())))
        .findFirst()
        .orElse(null);
  }
}
