package org.lattice.domain.current;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;

/**
 * The followed copies that have changed lately. A host sends the first change after a lull at once,
 * so only of these can it be holding any back.
 */
final class BusyCopies {
  /** A host's lull, and the longest that it gathers. */
  private static final long BUSY_NANOS = 35 * SECOND;

  private static final int MOST_REMEMBERED = 16_384;
  private static final int MOST_PLACES = 65_536;

  private final Loop loop;
  private long completeNanos;

  /** The last changed is last. */
  private final Chain<Busy> all = new Chain<>();

  private final Map<String, Busy> byConversation = new HashMap<>();

  private final SetMultimap<String, Busy> byAccount = LinkedHashMultimap.create();

  private static final class Busy extends Chain.Link<Busy> {
    final String conversation;
    Set<String> accounts = Set.of();
    long changedNanos;

    Busy(String conversation) {
      this.conversation = conversation;
    }
  }

  BusyCopies(Loop loop) {
    this.loop = loop;
    this.completeNanos = loop.nanos();
  }

  /** The store may have changes that {@link #changed} will not be told of. */
  void missedEarlierChanges() {
    completeNanos = loop.nanos() + BUSY_NANOS;
  }

  boolean isComplete() {
    return loop.nanos() - completeNanos >= 0;
  }

  void changed(ConversationCopy copy) {
    Busy busy =
        copy.busy instanceof Busy known && all.contains(known)
            ? known
            : byConversation.computeIfAbsent(copy.id(), Busy::new);
    copy.busy = busy;
    all.moveToEnd(busy);
    busy.changedNanos = loop.nanos();
    if (!busy.accounts.equals(copy.locals())) {
      unlist(busy);
      copy.locals().forEach(account -> byAccount.put(account, busy));
    }
    busy.accounts = copy.locals();
    forgetOld();
  }

  /** Those of an account and its groups, the last changed first. */
  Stream<String> of(Stream<String> participants) {
    forgetOld();
    long now = loop.nanos();
    return participants
        .flatMap(one -> byAccount.get(one).stream())
        .sorted(Comparator.comparingLong(busy -> now - busy.changedNanos))
        .map(busy -> busy.conversation);
  }

  private void forgetOld() {
    for (Busy oldest = all.first(); oldest != null && isSurplus(oldest); oldest = all.first()) {
      all.remove(oldest);
      byConversation.remove(oldest.conversation);
      unlist(oldest);
    }
  }

  private boolean isSurplus(Busy oldest) {
    return all.size() > MOST_REMEMBERED
        || byAccount.size() > MOST_PLACES
        || loop.nanos() - oldest.changedNanos > BUSY_NANOS;
  }

  private void unlist(Busy busy) {
    busy.accounts.forEach(account -> byAccount.remove(account, busy));
  }
}
