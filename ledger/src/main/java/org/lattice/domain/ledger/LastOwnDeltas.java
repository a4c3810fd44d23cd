package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;

/**
 * This domain's last few deltas in a followed history. Holding a keystroke needs its writer's
 * entries since it was typed, and finding them in the history would take a read or a decoding.
 */
final class LastOwnDeltas {
  private static final int MOST = 8;
  private static final int MOST_DELTA_BYTES = 512;

  private final List<Entered> entered = new ArrayList<>(0);

  /** None after this version is missing. */
  private long since;

  private record Entered(long version, Delta delta) {}

  void add(long version, Delta delta) {
    if (delta.bytes().size() > MOST_DELTA_BYTES) {
      startAfter(version);
      return;
    }
    if (entered.size() == MOST) {
      since = entered.removeFirst().version();
    }
    entered.add(new Entered(version, delta));
  }

  /** Nothing is known of the history up to this version, which is its last. */
  void startAfter(long version) {
    entered.clear();
    since = version;
  }

  /**
   * The writer's deltas after a version, or null if some may be missing. Its earlier ones are let
   * go, since it will ask from a later version next time.
   */
  @Nullable List<Delta> after(long version, WriterId writer) {
    if (version < since) {
      return null;
    }
    while (!entered.isEmpty()
        && entered.getFirst().version() <= version
        && entered.getFirst().delta().writer().equals(writer)) {
      since = entered.removeFirst().version();
    }
    List<Delta> found = new ArrayList<>(entered.size());
    for (Entered next : entered) {
      if (next.version() > version && next.delta().writer().equals(writer)) {
        found.add(next.delta());
      }
    }
    return found;
  }

  int weight() {
    return entered.size() * 2 * MOST_DELTA_BYTES;
  }
}
