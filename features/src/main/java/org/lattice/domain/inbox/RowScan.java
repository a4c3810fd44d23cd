package org.lattice.domain.inbox;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;

/**
 * Finds places without the index, by reading the row of each of the account's conversations, or of
 * each private reply. It runs off the loop, in steps, so that a large inbox holds up no other.
 */
final class RowScan {
  /** The next batch would read every row again, so this one is large. */
  static final int PLACES = 16_384;

  private static final int ROWS_PER_STEP = 512;

  private final Store store;
  private final Sought asked;
  private final Sought sought;
  private final Map<String, Place> recent;
  private final Predicate<Place> sieve;
  private final Reach reach;
  private final Queue<byte[]> prefixes;
  private final TreeSet<Place> best;
  private byte[] nextKey;

  /** {@code recent} is ahead of the rows. */
  RowScan(Store store, Sought sought, Reach reach, List<Place> recent, Predicate<Place> sieve) {
    this.store = store;
    this.sought =
        sought.words().isEmpty() ? sought.from(sought.after(), PLACES) : sought.unindexed();
    this.recent = Maps.uniqueIndex(recent, Place::conversation);
    this.sieve = sieve;
    this.reach = reach;
    this.prefixes = new ArrayDeque<>(prefixes(reach, sought.parent()));
    if (sought.parent() == null && !reach.joined().isEmpty()) {
      prefixes.add(Keys.OPEN_JOINED.of(sought.address()));
    }
    this.best = new TreeSet<>(sought.order());
    this.nextKey = prefixes.element();
    this.asked = sought;
  }

  /** Of the rows that name all the conversations which may be listed, but for joined ones. */
  static List<byte[]> prefixes(Reach reach, @Nullable String parent) {
    return parent == null ? reach.prefixes() : List.of(Keys.REPLY.of(parent));
  }

  /** Empty until it has read all. */
  Optional<Found.Batch> step() {
    byte[] prefix = prefixes.element();
    List<byte[]> keys = new ArrayList<>();
    store.scan(nextKey, Keys.end(prefix), (key, _) -> keys.add(key) && keys.size() < ROWS_PER_STEP);
    for (byte[] key : keys) {
      Place place = place(Keys.name(key, prefix.length));
      if (place != null
          && sought.liesAhead(place)
          && best.add(place)
          && best.size() > sought.least()) {
        best.removeLast();
      }
    }
    if (keys.size() == ROWS_PER_STEP) {
      nextKey = Keys.next(keys.getLast());
      return Optional.empty();
    }
    if (prefixes.size() > 1) {
      prefixes.remove();
      nextKey = prefixes.element();
      return Optional.empty();
    }
    return Optional.of(
        sought.words().isEmpty()
            ? new Found(List.copyOf(best), List.of()).with(List.of(), sought, sieve)
            : new Found(List.of(), List.copyOf(best)).with(List.of(), asked, sieve));
  }

  /** Null if the account seems not to take part. Only the checked document can say that it does. */
  private @Nullable Place place(String conversation) {
    if (recent.containsKey(conversation)) {
      return recent.get(conversation);
    }
    StoredConversation stored = StoredConversation.read(store, conversation);
    return reach.covers(conversation, stored.locals()) ? stored.place() : null;
  }
}
