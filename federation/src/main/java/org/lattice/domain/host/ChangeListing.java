package org.lattice.domain.host;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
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
  private final SequencedSet<String> stretch = new LinkedHashSet<>(0);

  private long stretchAfter;
  private long listed;
  private boolean done;
  private boolean read;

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
    if (stretch.isEmpty() && !takeMore(later)) {
      return false;
    }
    return read
        || ledger
            .readAhead()
            .hasAll(
                () -> stretch.stream().limit(MOST_PER_PAGE).map(Need::row),
                ReadAhead.Haste.BULK,
                () -> {
                  read = true;
                  later.run();
                });
  }

  /** The heads of the next stretch of the log, as far as the peer may read. There may be none. */
  List<Head> next() {
    List<Head> heads = new ArrayList<>();
    read = false;
    for (int i = 0; i < MOST_PER_PAGE && !stretch.isEmpty(); i++) {
      String conversation = stretch.removeFirst();
      ConversationCopy copy = ledger.conversation(conversation);
      long readable = HistoryFeed.readable(copy, link);
      if (readable > 0 && copy.changedIndex() > stretchAfter) {
        heads.add(Head.newBuilder().setConversation(conversation).setVersion(readable).build());
      }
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
        stretch.addAll(next.of(link.peer()));
        index = next.through();
      }
    }
    return true;
  }
}
