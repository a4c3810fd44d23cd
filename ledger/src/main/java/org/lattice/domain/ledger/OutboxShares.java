package org.lattice.domain.ledger;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;

/**
 * How much of the domain's outboxes each account and each host has. Held deltas are never dropped,
 * so whoever is over a share waits. Half as much again is kept for those who have added little.
 */
public final class OutboxShares {
  private static final int DELTA_OVERHEAD_BYTES = 400;
  private static final int LITTLE_IN_CONVERSATION_BYTES = 16 << 10;
  private static final int LITTLE_FOR_HOST_BYTES = 256 << 10;

  private record Route(String author, String host) {}

  private final Budget.Part whole;
  private final Budget.Part ofHost;
  private final Map<String, Long> byAuthor = new HashMap<>();
  private final Map<String, Long> byHost = new HashMap<>();
  private final Map<Route, Long> byRoute = new HashMap<>();
  private final Commons.Stake stake;
  private long total;

  OutboxShares(Budget budget, Commons.Stake stake) {
    this.stake = stake;
    this.whole = budget.outbox();
    this.ofHost = budget.outboxOfHost();
  }

  /** Why the delta cannot join this copy's outbox now, or null if there is room. */
  public @Nullable String refusal(ConversationCopy copy, Delta delta) {
    if (total < (stake.shards() == 1 ? ofHost.shareBytes() : LITTLE_FOR_HOST_BYTES)) {
      return null;
    }
    String author = delta.writer().author();
    String host = copy.host();
    long route = byRoute.getOrDefault(new Route(author, host), 0L);
    boolean newHere = copy.outbox.holdsLess(author, LITTLE_IN_CONVERSATION_BYTES - weight(delta));
    boolean light = route < LITTLE_FOR_HOST_BYTES;
    if (isFull(route, ofHost.shareBytes(), newHere)) {
      return "your share of the outbox is full until " + host + " answers";
    } else if (isFull(
        byAuthor.getOrDefault(author, 0L) + stake.heldElsewhere(author),
        whole.shareBytes(),
        newHere || light)) {
      return "your share of the outbox is full of edits that their hosts have not answered";
    } else if (isFull(byHost.getOrDefault(host, 0L), ofHost.totalBytes(), light)) {
      return "the outbox is full until " + host + " answers";
    } else if (isFull(total + stake.borrowedByOthers(), whole.totalBytes(), light)) {
      return "the outbox is full of edits that their hosts have not answered";
    }
    return null;
  }

  void added(String host, Delta delta) {
    count(host, delta.writer().author(), weight(delta));
  }

  void removed(String host, Delta delta) {
    count(host, delta.writer().author(), -weight(delta));
  }

  /** About the memory that a delta takes while it waits. */
  public static long weight(Delta delta) {
    return (long) delta.bytes().size() + DELTA_OVERHEAD_BYTES;
  }

  private void count(String host, String author, long bytes) {
    total += bytes;
    long before = byAuthor.getOrDefault(author, 0L);
    stake.accountHolds(author, before, before + bytes);
    stake.holds(total);
    byAuthor.merge(author, bytes, OutboxShares::sumUnlessZero);
    byHost.merge(host, bytes, OutboxShares::sumUnlessZero);
    byRoute.merge(new Route(author, host), bytes, OutboxShares::sumUnlessZero);
  }

  private static @Nullable Long sumUnlessZero(long a, long b) {
    return a + b == 0 ? null : a + b;
  }

  private static boolean isFull(long bytes, long limit, boolean favoured) {
    return bytes >= (favoured ? limit + limit / 2 : limit);
  }
}
