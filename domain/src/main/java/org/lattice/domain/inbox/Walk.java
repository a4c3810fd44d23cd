package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One page's part of a walk through an inbox, which may go on through any node. A conversation that
 * changes meanwhile moves up, perhaps past the walk. So the walk goes down by recency, and then by
 * id through all that have changed since it began and that it has not given yet.
 */
final class Walk {
  private static final int PLACES_PER_STEP = 1024;

  /** Stands for the rank in the second part. */
  private static final long BY_ID = -1;

  private static final long NOT_BEGUN = -1;
  private static final String BAD_CURSOR = "after must be the next of an earlier page";

  /** Taken together, so that a page of the usual kind shows one moment. */
  private final ArrayDeque<Place> ahead = new ArrayDeque<>();

  private final Set<String> passed = new HashSet<>();
  private final GivenPages pages;

  /** The page before this one, and what the walk has given up to there. */
  private long lastPage;

  private @Nullable Predicate<String> given;
  private long sinceIndex = NOT_BEGUN;
  private long rank = Place.TOP.rank();
  private String conversation = "";
  private boolean over;

  /** The cursor is {@code rank:conversation:index:page}, or empty. Earlier releases gave two. */
  Walk(String cursor, GivenPages pages) {
    this.pages = pages;
    if (!cursor.isEmpty()) {
      List<String> parts = Splitter.on(':').splitToList(cursor);
      checkArgument(parts.size() == 2 || parts.size() == 4, BAD_CURSOR);
      rank = number(parts.getFirst());
      conversation = parts.get(1);
      if (parts.size() == 4) {
        sinceIndex = number(parts.get(2));
        lastPage = number(parts.get(3));
      }
    }
  }

  private static long number(String part) {
    Long number = Longs.tryParse(part);
    checkArgument(number != null, BAD_CURSOR);
    return number;
  }

  /** The order will show every change up to this log index before it is used. */
  void begin(long index) {
    sinceIndex = sinceIndex == NOT_BEGUN ? index : sinceIndex;
  }

  /** The next place. Null if it takes another step to find one, or {@link #isOver}. */
  @Nullable Place peek(Order order) {
    if (ahead.isEmpty() && rank != BY_ID) {
      ahead.addAll(order.after(new Place(rank, conversation, 0, 0, 0), PLACES_PER_STEP));
      if (ahead.isEmpty()) {
        rank = BY_ID;
        conversation = "";
      }
    }
    if (ahead.isEmpty()) {
      List<Place> next = order.afterId(conversation, PLACES_PER_STEP);
      next.stream()
          .filter(place -> place.changedIndex() > sinceIndex && isNew(place.conversation()))
          .forEach(ahead::add);
      over = next.isEmpty();
      if (ahead.isEmpty() && !over) {
        conversation = next.getLast().conversation();
      }
    }
    return ahead.peekFirst();
  }

  /** Goes past the place that {@link #peek} gave. */
  void pass() {
    Place place = ahead.removeFirst();
    rank = rank == BY_ID ? BY_ID : place.rank();
    conversation = place.conversation();
    passed.add(conversation);
  }

  boolean hasPassedAny() {
    return !passed.isEmpty();
  }

  boolean isOver() {
    return over;
  }

  /** Ends a page that gives these conversations. Returns the cursor of the next. */
  String endPage(List<String> conversations) {
    return rank + ":" + conversation + ":" + sinceIndex + ":" + pages.add(lastPage, conversations);
  }

  private boolean isNew(String id) {
    if (given == null) {
      given = pages.upTo(lastPage);
    }
    return !passed.contains(id) && !given.test(id);
  }
}
