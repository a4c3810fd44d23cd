package org.lattice.domain.inbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;

/**
 * The stored places for what is {@link Sought}.
 *
 * @param sure the next ones, in order. They are fewer than were sought only if there are no more
 * @param unindexed those that a search must read to tell, wherever they stand
 */
record Found(List<Place> sure, List<Place> unindexed) {
  /**
   * What a walk meets next, in order.
   *
   * @param end where the next batch begins. Null if this part of the walk has no more
   * @param partial see {@link InboxPage}
   */
  record Batch(List<Place> places, @Nullable Point end, boolean partial) {
    /** A narrow filter may have to pass over a whole inbox, which the loop is so spared. */
    Batch filtered(Store store, Sought sought) {
      Predicate<Place> kept = place -> !sought.filter().rulesOut(store, sought.address(), place);
      return sought.filter().isNarrow()
          ? new Batch(places.stream().filter(kept).toList(), end, partial)
          : this;
    }
  }

  /** Joins them to the places of the account's {@link Recents}, none of which is among them. */
  Batch with(Collection<Place> recent, Sought sought, Predicate<Place> sieve) {
    TreeSet<Place> places = new TreeSet<>(sought.order());
    places.addAll(unindexed);
    recent.stream().filter(sought.unindexed()::liesAhead).forEach(places::add);
    boolean partial = !sought.words().isEmpty() && places.size() > Sought.MOST_UNINDEXED;
    while (partial && places.size() > Sought.MOST_UNINDEXED) {
      places.removeLast();
    }
    places.addAll(sure);
    Set<Place> matching = Set.copyOf(sure);
    boolean last = sure.size() < sought.least();
    var known = last ? places : places.headSet(sure.getLast(), true);
    List<Place> kept = new ArrayList<>();
    for (Place place : known) {
      // The page may never come to those beyond the least.
      if (sought.liesAhead(place)
          && (kept.size() >= sought.least() || matching.contains(place) || sieve.test(place))) {
        kept.add(place);
      }
    }
    return new Batch(kept, last ? null : sought.point(sure.getLast()), partial);
  }
}
