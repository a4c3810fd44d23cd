package org.lattice.domain.files;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.LruMap;

/** Which erasures must wait for a successor that is still copying files. At the leader. */
public final class Heirs {
  private static final int MOST_ASKED = 1024;

  private final Ledger ledger;
  private final Heirlooms heirlooms;
  private final Set<String> asked = new HashSet<>();

  /** By conversation, the erasure after which no successor was found to lack a file. */
  private final Map<String, Long> served = new LruMap<>(1 << 16);

  Heirs(Ledger ledger, Heirlooms heirlooms) {
    this.ledger = ledger;
    this.heirlooms = heirlooms;
  }

  /** True until every shard has said otherwise, after the erasure at that mark. */
  public boolean mayBeCopying(String origin, long mark) {
    if (isServed(origin, mark) || !FileRows.any(ledger.store(), origin)) {
      return false;
    }
    if (asked.size() < MOST_ASKED && asked.add(origin)) {
      var _ =
          heirlooms
              .areBeingCopied(origin)
              .whenComplete(
                  (copying, failure) -> {
                    asked.remove(origin);
                    if (failure == null && !copying) {
                      served.put(origin, mark);
                    }
                  });
    }
    return !isServed(origin, mark);
  }

  private boolean isServed(String origin, long mark) {
    return served.getOrDefault(origin, -1L) == mark;
  }
}
