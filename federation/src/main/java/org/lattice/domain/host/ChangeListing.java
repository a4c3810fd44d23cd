package org.lattice.domain.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * Names the conversations that changed for one peer while nobody kept track, oldest change first.
 * The store indexes each conversation by its last change, so an absent peer costs no memory.
 */
final class ChangeListing {
  private static final int STRETCHES_PER_STEP = 256;
  private static final int MOST_PER_PAGE = 1024;

  private final Ledger ledger;
  private final Stretches stretches;
  private final PeerChannel link;
  private long index;

  /** What is left of the stretch that ends at {@link #index}. A burst may fill many pages. */
  private final Queue<Head> stretch = new ArrayDeque<>(0);

  private long stretchAfter;
  private long listed;
  private boolean done;

  ChangeListing(Ledger ledger, Stretches stretches, PeerChannel link, long afterIndex) {
    this.stretches = stretches;
    this.ledger = ledger;
    this.link = link;
    this.index = afterIndex;
  }

  boolean isDone() {
    return done;
  }

  /** How many heads it has given. */
  long listed() {
    return listed;
  }

  /** Up to this index of the log it has nothing more to name. */
  long through() {
    return done ? Long.MAX_VALUE : stretch.isEmpty() ? index : stretchAfter;
  }

  /** Changes after this index must be listed too. */
  void reopenAt(long afterIndex) {
    if (stretch.isEmpty() || afterIndex < index) {
      index = Math.min(through(), afterIndex);
      stretch.clear();
    }
    done = false;
  }

  /** Whether the next page needs no wait for the disk. It must be asked before each. */
  boolean isAtHand(Runnable later) {
    return !stretch.isEmpty() || takeMore(later);
  }

  /** The heads of the next stretch of the log, as far as the peer may read. There may be none. */
  List<Head> next() {
    List<Head> heads = new ArrayList<>();
    while (heads.size() < MOST_PER_PAGE && !stretch.isEmpty()) {
      heads.add(stretch.remove());
    }
    listed += heads.size();
    done = stretch.isEmpty() && index >= ledger.appliedIndex();
    return heads;
  }

  /** Takes what others have had sorted, and sorts once more. Returns false if that must wait. */
  private boolean takeMore(Runnable later) {
    stretchAfter = index;
    boolean worked = false;
    for (int i = 0;
        i < STRETCHES_PER_STEP
            && !worked
            && index < ledger.appliedIndex()
            && stretch.size() < MOST_PER_PAGE / 4;
        i++) {
      Stretches.Stretch next = stretches.known(index);
      worked = next == null || !next.isSorted();
      next = next == null ? stretches.begin(index) : next;
      if (worked && !next.sort(later)) {
        return false;
      }
      if (next.isSorted()) {
        next.list(link, index, stretch);
        index = next.through();
      }
    }
    return true;
  }
}
