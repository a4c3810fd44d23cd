package org.lattice.domain.inbox;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;

/** Some of an account's conversations, sorted by recency. It is filled from rows, in steps. */
final class Order {
  /** Past this many, the least recent are left out. */
  static final int MOST_PLACES = 200_000;

  private static final int ROWS_PER_STEP = 128;

  private final String address;
  private final byte[] prefix;
  private final TreeMap<String, Place> places = new TreeMap<>();
  private final TreeSet<Place> sorted = new TreeSet<>();
  private byte @Nullable [] nextKey;

  private boolean partial;

  /** Whether the {@link TrigramBuilder} has been given it. */
  boolean primed;

  /** The conversations are those whose ids follow the prefix in a key. */
  Order(String address, byte[] prefix) {
    this.address = address;
    this.prefix = prefix;
    this.nextKey = prefix;
  }

  /** Reads a few more rows. Returns false once there are none to read. */
  boolean fill(Ledger ledger) {
    if (nextKey == null) {
      return false;
    }
    List<byte[]> keys = new ArrayList<>();
    ledger
        .store()
        .scan(nextKey, Keys.end(prefix), (key, _) -> keys.add(key) && keys.size() < ROWS_PER_STEP);
    for (byte[] key : keys) {
      String conversation = Keys.name(key, prefix.length);
      move(conversation, Place.find(ledger, conversation, address));
    }
    nextKey = keys.size() < ROWS_PER_STEP ? null : Keys.next(keys.getLast());
    return true;
  }

  boolean isFilled() {
    return nextKey == null;
  }

  /** Null takes the conversation out. */
  void move(String conversation, @Nullable Place place) {
    Place old = place == null ? places.remove(conversation) : places.put(conversation, place);
    if (old != null) {
      sorted.remove(old);
    }
    if (place != null && sorted.add(place) && sorted.size() > MOST_PLACES) {
      places.remove(sorted.removeLast().conversation());
      partial = true;
    }
  }

  /** Whether any conversation has been left out. */
  boolean isPartial() {
    return partial;
  }

  @Nullable Place after(Place place) {
    return sorted.higher(place);
  }

  /** The next places, the most recent first. */
  List<Place> after(Place place, int most) {
    return ImmutableList.copyOf(Iterables.limit(sorted.tailSet(place, false), most));
  }

  /** The next places in the order of their conversations' ids, which no change disturbs. */
  List<Place> afterId(String conversation, int most) {
    return ImmutableList.copyOf(
        Iterables.limit(places.tailMap(conversation, false).values(), most));
  }

  int size() {
    return sorted.size();
  }
}
