package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** What one receiver has been told of a conversation's list, and when it must be told again. */
final class Feed {
  static final long RENEWAL_NANOS = 20 * SECOND;

  /** For a receiver that may know only single cursors. */
  static final long REPEAT_NANOS = 4 * SECOND;

  /** In a crowd the count changes all the time. */
  static final long COUNT_GAP_NANOS = 2 * SECOND;

  /** Between domains a list may be lost, so one that has changed goes once more. */
  private static final long ECHO_NANOS = 2 * SECOND;

  private final boolean lossy;
  private @Nullable Cursors told;
  private long toldNanos;
  private long dueNanos;
  private boolean asked;
  private boolean echoes;

  Feed(boolean lossy) {
    this.lossy = lossy;
  }

  void ask() {
    asked = true;
  }

  long dueNanos() {
    return dueNanos;
  }

  /** Whether the receiver has all that it is owed. */
  boolean isSettled() {
    return !echoes && !asked;
  }

  /** What to send now, if anything. A receiver that {@code knowsLists} needs fewer renewals. */
  Cursors.@Nullable Builder next(Cursors list, boolean knowsLists, long now) {
    Cursors before = told;
    boolean differs = before == null || !before.getCursorsList().equals(list.getCursorsList());
    boolean moved = differs && (before == null || !isOnlyAnotherSample(before, list));
    boolean counted = before != null && (differs || before.getOthers() != list.getOthers());
    long renewal = knowsLists ? RENEWAL_NANOS : REPEAT_NANOS;
    dueNanos = toldNanos + (counted ? COUNT_GAP_NANOS : echoes ? ECHO_NANOS : renewal);
    if (!moved && !asked && now - dueNanos < 0) {
      return null;
    }
    told = list;
    toldNanos = now;
    asked = false;
    echoes = lossy && (moved || counted) && (before != null || list.getCursorsCount() > 0);
    dueNanos = now + (echoes ? ECHO_NANOS : renewal);
    return knowsLists || before == null ? list.toBuilder() : withDepartures(list, before);
  }

  /** Of a crowd, a list names a few who are in no message. Which ones is no news. */
  private static boolean isOnlyAnotherSample(Cursors before, Cursors list) {
    return Math.min(before.getOthers(), list.getOthers()) > Roster.MOST_SHOWN
        && Iterables.elementsEqual(placed(before), placed(list));
  }

  private static Iterable<Cursor> placed(Cursors list) {
    return Iterables.filter(list.getCursorsList(), cursor -> cursor.getMessage() != 0);
  }

  /** Any for which there is no room expire. */
  private static Cursors.Builder withDepartures(Cursors list, Cursors before) {
    Set<WriterId> present =
        list.getCursorsList().stream().map(Roster::writer).collect(Collectors.toSet());
    Cursors.Builder all = list.toBuilder();
    for (Cursor cursor : before.getCursorsList()) {
      if (all.getCursorsCount() < Roster.MOST_SHOWN && !present.contains(Roster.writer(cursor))) {
        all.addCursors(cursor.toBuilder().setGone(true));
      }
    }
    return all;
  }
}
