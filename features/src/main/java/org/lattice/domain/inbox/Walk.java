package org.lattice.domain.inbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One shard's stretch of a walk through an inbox, which may go on through any node. A conversation
 * that changes meanwhile moves up, perhaps past the walk. So the walk goes down by recency, and
 * then by id through all that have changed since it began and that it has not given yet.
 */
final class Walk {
  private static final int MOST_PER_BATCH = 1024;

  /** Taken together, so that a page of the usual kind shows one moment. */
  private final ArrayDeque<Place> ahead = new ArrayDeque<>();

  private final Set<String> passed = new HashSet<>();
  private final Places places;
  private final Stretch stretch;
  private Sought next;
  private @Nullable CompletableFuture<Found.Batch> awaited;
  private Point at;
  private boolean partHasMore = true;
  private boolean confined;
  private boolean over;
  private boolean partial;

  Walk(Places places, String address, InboxQuery query, Stretch stretch) {
    this.places = places;
    this.stretch = stretch;
    this.at = stretch.after();
    // One place more than the limit shows whether the page will be the last.
    this.next =
        new Sought(
            address,
            query.parent(),
            Search.words(query.text()),
            query.filter(),
            at,
            stretch.sinceIndex(),
            query.limit() + 1);
  }

  /** The places will show every change up to this log index. */
  void begin(long index) {
    if (next.sinceIndex() == Stretch.NOT_BEGUN) {
      next = next.since(index);
    }
  }

  /** It meets these places, and seeks no others. */
  void confine(List<Place> only) {
    ahead.addAll(only);
    partHasMore = false;
    confined = true;
  }

  long sinceIndex() {
    return next.sinceIndex();
  }

  /** The next places of the first part. */
  CompletableFuture<Portion.Prospect> prospect() {
    return isLate()
        ? completedFuture(new Portion.Prospect(List.of(), sinceIndex(), false))
        : places
            .find(next)
            .thenApply(
                batch ->
                    new Portion.Prospect(
                        batch.places().stream().limit(next.least()).map(Place::point).toList(),
                        sinceIndex(),
                        batch.partial()));
  }

  /** The next place. Null if something is {@link #awaited}, or it {@link #isOver}. */
  @Nullable Place peek() {
    Point through = stretch.through();
    while (ahead.isEmpty() && (partHasMore || (through == null && !isLate() && !confined))) {
      if (!partHasMore) {
        at = Point.LATE;
        next = next.from(at, next.least());
        partHasMore = true;
      }
      awaited = awaited == null ? places.find(next) : awaited;
      if (awaited.state() != Future.State.SUCCESS) {
        return null;
      }
      take(awaited.resultNow());
      awaited = null;
    }
    over =
        ahead.isEmpty()
            || (through != null && (isLate() || ahead.getFirst().point().compareTo(through) > 0));
    return over ? null : ahead.getFirst();
  }

  private void take(Found.Batch batch) {
    batch.places().stream().filter(place -> isNew(place.conversation())).forEach(ahead::add);
    partial |= batch.partial();
    Point end = batch.end();
    partHasMore = end != null;
    if (end != null) {
      next = next.from(end, Math.min(MOST_PER_BATCH, 2 * next.least()));
    }
  }

  /** Up to so many of the conversations that are known to come, from that of {@link #peek} on. */
  List<String> next(int most) {
    return ahead.stream().limit(most).map(Place::conversation).toList();
  }

  /** What {@link #peek} needs before it can go on. */
  @Nullable CompletableFuture<?> awaited() {
    return awaited;
  }

  /** Goes past the place that {@link #peek} gave. */
  void pass() {
    Place place = ahead.removeFirst();
    at = next.point(place);
    passed.add(place.conversation());
  }

  boolean hasPassedAny() {
    return !passed.isEmpty();
  }

  /** Whether it is in the second part. */
  boolean isLate() {
    return next.isLate();
  }

  /** Whether the stretch has no more. */
  boolean isOver() {
    return over;
  }

  /** See {@link InboxPage}. */
  boolean isPartial() {
    return partial;
  }

  /** How far it has come. Null at the end of the whole walk. */
  @Nullable Point end() {
    return over ? stretch.through() : at;
  }

  private boolean isNew(String id) {
    return !passed.contains(id) && !(isLate() && stretch.given().test(id));
  }
}
