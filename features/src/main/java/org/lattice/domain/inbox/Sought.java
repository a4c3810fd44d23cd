package org.lattice.domain.inbox;

import static java.util.Comparator.comparing;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The places that a {@link Walk} wants next, in one of its two parts.
 *
 * @param words see {@link Search#words}
 * @param least how many it wants, if there are as many
 */
record Sought(
    String address,
    @Nullable String parent,
    List<String> words,
    Filter filter,
    Point after,
    long sinceIndex,
    int least) {
  /** Reading this many takes a search about a second. */
  static final int MOST_UNINDEXED = 5000;

  boolean isLate() {
    return after.rank() == Point.BY_ID;
  }

  /** Where the walk meets a place. */
  Point point(Place place) {
    return isLate() ? new Point(Point.BY_ID, place.conversation()) : place.point();
  }

  boolean liesAhead(Place place) {
    return point(place).compareTo(after) > 0 && (!isLate() || place.changedIndex() > sinceIndex);
  }

  Comparator<Place> order() {
    return isLate() ? comparing(Place::conversation) : Comparator.naturalOrder();
  }

  /** The conversations that a search has to read. They are the same for each page. */
  Sought unindexed() {
    return from(isLate() ? Point.LATE : Point.TOP, MOST_UNINDEXED + 1);
  }

  Sought since(long index) {
    return new Sought(address, parent, words, filter, after, index, least);
  }

  Sought from(Point point, int count) {
    return new Sought(address, parent, words, filter, point, sinceIndex, count);
  }
}
