package org.lattice.domain.inbox;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;

/**
 * Makes the missing {@link Trigrams} of a large inbox once its owner has looked at it, so that a
 * search finds them ready. It takes one inbox at a time, and a small share of the loop.
 */
final class TrigramBuilder {
  /** Fewer than this are searched quickly enough without. */
  static final int LEAST_CONVERSATIONS = 500;

  private static final int MOST_UNCHECKED = 8192;
  private static final double SHARE = 0.2;

  private final Ledger ledger;
  private final Orders orders;
  private final Consumer<Command> leader;
  private final BackgroundWork background;

  /** For each account that is waiting, the last place that is done. */
  private final LinkedHashMap<String, Place> waiting = new LinkedHashMap<>();

  private @Nullable Search search;

  TrigramBuilder(Loop loop, Ledger ledger, Orders orders, Consumer<Command> leader) {
    this.leader = leader;
    this.ledger = ledger;
    this.orders = orders;
    this.background = new BackgroundWork(loop, SHARE);
  }

  void offer(String address, Order order) {
    if (order.size() >= LEAST_CONVERSATIONS && !order.primed) {
      order.primed = true;
      if (waiting.putIfAbsent(address, Place.TOP) == null && waiting.size() == 1) {
        background.add(this::step, this::giveUp);
      }
    }
  }

  private boolean step() {
    String address = waiting.firstEntry().getKey();
    Order order = orders.find(address);
    Place next = order == null ? null : order.after(waiting.firstEntry().getValue());
    if (next == null) {
      waiting.remove(address);
      search = null;
    } else if (Trigrams.exist(ledger.store(), next)
        || !visit(ledger.conversation(next.conversation()))) {
      waiting.put(address, next);
      search = null;
    }
    return !waiting.isEmpty();
  }

  /** A search makes the rest of this inbox's. */
  private boolean giveUp() {
    waiting.pollFirstEntry();
    search = null;
    return !waiting.isEmpty();
  }

  /** Returns whether the conversation needs another step. */
  private boolean visit(ConversationCopy copy) {
    try {
      // Loading a large one holds the loop, so it is left for a search that needs it.
      if (copy.unchecked() > MOST_UNCHECKED || copy.unloadedWeight() >= Loads.LARGE_BYTES) {
        return false;
      }
      if (ledger.documents().advance(copy)) {
        return true;
      }
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
      return false;
    }
    Conversation document = ledger.documents().of(copy);
    if (search == null || !search.isOf(document)) {
      search = Search.ofEverything(document);
    }
    if (search.step(document)) {
      return true;
    }
    search.leaveFilter(ledger.store(), document);
    return false;
  }
}
