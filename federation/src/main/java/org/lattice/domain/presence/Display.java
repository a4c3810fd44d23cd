package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.document.Conversation;
import org.lattice.document.WriterId;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;

/**
 * The cursors that a room's viewers have been shown, and those that they are owed. Cursors travel
 * as their clients sent them; only here are they mapped to the version that the viewers hold.
 */
final class Display {
  /** After this long without the deltas that it counts, a cursor is shown without a position. */
  private static final long PATIENCE_NANOS = SECOND;

  private final Loop loop;
  private final Map<WriterId, Cursor> shown = new LinkedHashMap<>(2);
  private final Map<WriterId, Unshown> unshown = new LinkedHashMap<>(2);

  /** Those who are shown without a position, until their deltas come. */
  private final Set<WriterId> placeless = new HashSet<>(0);

  private record Timed(Cursor cursor, long nanos) {}

  /**
   * A cursor may overtake the deltas that it counts. Someone who keeps typing would then never be
   * shown, so the oldest waits beside the newest.
   */
  private record Unshown(Timed oldest, Timed newest) {}

  Display(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    return shown.isEmpty();
  }

  boolean owesMore() {
    return !unshown.isEmpty();
  }

  boolean awaitsDeltas() {
    return !placeless.isEmpty();
  }

  List<Cursor> all(Conversation document) {
    return shown.values().stream().map(cursor -> locate(cursor, document)).toList();
  }

  /** Returns what takes the viewers towards that list, as far as the document allows. */
  List<Cursor> advance(List<Cursor> list, Conversation document) {
    Map<WriterId, Cursor> wanted = new LinkedHashMap<>();
    for (Cursor cursor : list) {
      if (document.mostRole(cursor.getAuthor()) != null) {
        wanted.put(Roster.writer(cursor), cursor);
      }
    }
    List<Cursor> changes = new ArrayList<>();
    shown.forEach(
        (writer, cursor) -> {
          if (!wanted.containsKey(writer)) {
            changes.add(
                Cursor.newBuilder()
                    .setAuthor(writer.author())
                    .setWriter(writer.id())
                    .setGone(true)
                    .build());
          }
        });
    shown.keySet().retainAll(wanted.keySet());
    unshown.keySet().retainAll(wanted.keySet());
    placeless.retainAll(wanted.keySet());
    wanted.forEach(
        (writer, cursor) -> {
          if (!cursor.equals(shown.get(writer))
              || unshown.containsKey(writer)
              || (fits(cursor, document) && placeless.remove(writer))) {
            advance(writer, cursor, document, changes);
          }
        });
    return changes;
  }

  private void advance(WriterId writer, Cursor cursor, Conversation document, List<Cursor> out) {
    Unshown before = unshown.remove(writer);
    Timed newest =
        before != null && before.newest().cursor().equals(cursor)
            ? before.newest()
            : new Timed(cursor, loop.nanos());
    Timed oldest = before == null ? newest : before.oldest();
    Timed due = isDue(newest, document) ? newest : isDue(oldest, document) ? oldest : null;
    if (due != null) {
      shown.put(writer, due.cursor());
      out.add(locate(due.cursor(), document));
    }
    if (!newest.equals(due)) {
      unshown.put(writer, new Unshown(due == null ? oldest : newest, newest));
    } else if (cursor.getMessage() != 0 && !fits(cursor, document)) {
      placeless.add(writer);
    }
  }

  private boolean isDue(Timed timed, Conversation document) {
    Cursor cursor = timed.cursor();
    return cursor.getMessage() == 0
        || fits(cursor, document)
        || loop.nanos() - timed.nanos() > PATIENCE_NANOS;
  }

  private static boolean fits(Cursor cursor, Conversation document) {
    return cursor.getVersion() <= document.version()
        && cursor.getNumber() <= document.lastNumber(Roster.writer(cursor));
  }

  private static Cursor locate(Cursor cursor, Conversation document) {
    if (cursor.getMessage() == 0) {
      return cursor;
    }
    int anchor = locate(cursor, cursor.getAnchor(), document);
    int head =
        cursor.getHead() == cursor.getAnchor()
            ? anchor
            : locate(cursor, cursor.getHead(), document);
    Cursor.Builder located = cursor.toBuilder().setVersion(document.version());
    return anchor < 0 || head < 0
        ? located.clearMessage().clearAnchor().clearHead().build()
        : located.setAnchor(anchor).setHead(head).build();
  }

  private static int locate(Cursor cursor, int position, Conversation document) {
    return fits(cursor, document)
        ? document.locate(Roster.writer(cursor), cursor.getVersion(), cursor.getMessage(), position)
        : -1;
  }
}
