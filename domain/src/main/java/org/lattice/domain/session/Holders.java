package org.lattice.domain.session;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.ledger.ConversationCache;
import org.lattice.domain.ledger.ConversationCopy;

/**
 * The accounts that keep one conversation in memory, by viewing or writing it. They divide its
 * weight equally. It is divided again only once the sum is off by an eighth, so neither a keystroke
 * nor one more viewer in a crowd costs a pass over them.
 */
final class Holders {
  /** A view, with its timers. */
  private static final int VIEW_BYTES = 1024;

  /** A viewer or a run. */
  private static final int USE_BYTES = 256;

  /** A typist's run comes and goes with each keystroke, which should not change the claim. */
  private static final int LEAST_USES = 2;

  private final Pool pool;
  private final ConversationCache cache;
  private final ConversationCopy copy;
  private final BiConsumer<String, String> dismiss;
  private final Map<String, Holder> holders = new LinkedHashMap<>(2);

  /** Each holder's part of the weight. */
  private long partBytes;

  private static final class Holder {
    final Pool.Claim claim;
    int uses;

    Holder(Pool.Claim claim) {
      this.claim = claim;
    }
  }

  /** {@code dismiss} ends all of an account's uses, for a reason. */
  Holders(
      Pool pool,
      ConversationCache cache,
      ConversationCopy copy,
      BiConsumer<String, String> dismiss) {
    this.pool = pool;
    this.cache = cache;
    this.copy = copy;
    this.dismiss = dismiss;
  }

  /** Why the account cannot begin to use the conversation now, or null if it can. */
  @Nullable String refusal(String account) {
    return holders.containsKey(account)
        ? null
        : pool.refusal(account, weight() / (holders.size() + 1));
  }

  /** Why the account cannot wait for a conversation that it has no part in, or null if it can. */
  @Nullable String refusalOfStranger(String account) {
    return pool.refusal(account, VIEW_BYTES + USE_BYTES);
  }

  /** The same for every conversation, so that it tells nothing of this one. */
  Pool.Claim claimForStranger(String account) {
    Pool.Claim claim = pool.claim(account, reason -> dismiss.accept(account, reason));
    claim.set(VIEW_BYTES + USE_BYTES);
    return claim;
  }

  void add(String account) {
    Holder holder = holders.get(account);
    if (holder == null) {
      holder = new Holder(pool.claim(account, reason -> dismiss.accept(account, reason)));
      holders.put(account, holder);
      cache.setCharged(copy, true);
      reweigh();
    }
    holder.uses++;
    charge(holder);
  }

  void remove(String account) {
    Holder holder = holders.get(account);
    if (holder != null && --holder.uses == 0) {
      holders.remove(account);
      cache.setCharged(copy, !holders.isEmpty());
      holder.claim.set(0);
      reweigh();
    } else if (holder != null) {
      charge(holder);
    }
  }

  boolean isEmpty() {
    return holders.isEmpty();
  }

  /** Whether the document is in memory, or one of them may bring it there now. */
  boolean mayLoad(Loads loads) {
    long weight = copy.unloadedWeight();
    return weight == 0
        || holders.keySet().stream().anyMatch(account -> loads.take(account, weight));
  }

  void reweigh() {
    long weight = weight();
    if (!holders.isEmpty()
        && Math.abs(partBytes * holders.size() - weight) > weight / 8 + holders.size()) {
      partBytes = weight / holders.size();
      holders.values().forEach(this::charge);
    }
  }

  private void charge(Holder holder) {
    holder.claim.set(partBytes + (long) USE_BYTES * Math.max(LEAST_USES, holder.uses));
  }

  private long weight() {
    return VIEW_BYTES + copy.ownWeight() + copy.documentWeight();
  }
}
