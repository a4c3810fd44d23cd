package org.lattice.domain.inbox;

import static org.lattice.domain.inbox.Point.BY_ID;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's stretch of a walk through an inbox, which may go on through any node. A conversation
 * that changes meanwhile moves up, perhaps past the walk. So the walk goes down by recency, and
 * then by id through all that have changed since it began and that it has not given yet.
 */
final class Walk {
  private static final int PLACES_PER_STEP = 1024;

  /** Taken together, so that a page of the usual kind shows one moment. */
  private final ArrayDeque<Place> ahead = new ArrayDeque<>();

  private final Set<String> passed = new HashSet<>();
  private final Stretch stretch;
  private long sinceIndex;
  private Point at;
  private boolean over;

  Walk(Stretch stretch) {
    this.stretch = stretch;
    this.sinceIndex = stretch.sinceIndex();
    this.at = stretch.after();
  }

  /** The order will show every change up to this log index before it is used. */
  void begin(long index) {
    sinceIndex = sinceIndex == Stretch.NOT_BEGUN ? index : sinceIndex;
  }

  long sinceIndex() {
    return sinceIndex;
  }

  /** The next places of the first part. */
  List<Place> next(Order order, int most) {
    return isLate()
        ? List.of()
        : order.after(new Place(at.rank(), at.conversation(), 0, 0, 0), most);
  }

  /** The next place. Null if it takes another step to find one, or {@link #isOver}. */
  @Nullable Place peek(Order order) {
    if (ahead.isEmpty() && !isLate()) {
      ahead.addAll(next(order, PLACES_PER_STEP));
      if (ahead.isEmpty()) {
        at = new Point(BY_ID, "");
      }
    }
    Point through = stretch.through();
    if (through != null && (isLate() || ahead.getFirst().point().compareTo(through) > 0)) {
      over = true;
      return null;
    }
    if (ahead.isEmpty()) {
      List<Place> next = order.afterId(at.conversation(), PLACES_PER_STEP);
      next.stream()
          .filter(place -> place.changedIndex() > sinceIndex && isNew(place.conversation()))
          .forEach(ahead::add);
      over = next.isEmpty();
      if (ahead.isEmpty() && !over) {
        at = new Point(BY_ID, next.getLast().conversation());
      }
    }
    return ahead.peekFirst();
  }

  /** Goes past the place that {@link #peek} gave. */
  void pass() {
    Place place = ahead.removeFirst();
    at = isLate() ? new Point(BY_ID, place.conversation()) : place.point();
    passed.add(place.conversation());
  }

  boolean hasPassedAny() {
    return !passed.isEmpty();
  }

  /** Whether it is in the second part. */
  boolean isLate() {
    return at.rank() == BY_ID;
  }

  /** Whether the stretch has no more. */
  boolean isOver() {
    return over;
  }

  /** How far it has come. Null at the end of the whole walk. */
  @Nullable Point end() {
    return over ? stretch.through() : at;
  }

  private boolean isNew(String id) {
    return !passed.contains(id) && !stretch.given().test(id);
  }
}
