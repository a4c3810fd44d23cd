package org.lattice.domain.inbox;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one shard is to walk of an inbox.
 *
 * @param through a point in the walk's first part at which to stop
 * @param sinceIndex the shard's log index when the walk began, or {@link #NOT_BEGUN}
 * @param given conversations that need not be listed again
 */
public record Stretch(
    Point after, @Nullable Point through, long sinceIndex, Predicate<String> given) {
  static final long NOT_BEGUN = -1;

  public boolean isBegun() {
    return sinceIndex != NOT_BEGUN;
  }
}
