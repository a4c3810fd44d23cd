package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** Who is present in a conversation by one source's word: a node's, a peer's or the leader's. */
final class Roster {
  static final int MOST_SHOWN = 32;

  /** It outlasts two lost renewals. */
  private static final long LEASE_NANOS = 3 * Feed.RENEWAL_NANOS + 5 * SECOND;

  private static final long SINGLE_LEASE_NANOS = 12 * SECOND;
  private static final int MOST_SINGLE = 512;

  /** For so long after it has moved, a cursor is shown before those that rest. */
  private static final long ACTIVE_NANOS = 30 * SECOND;

  /** By writer, or for a node's own by viewer. The first to come is first. */
  private final Map<Object, Heard> cursors = new LinkedHashMap<>(2);

  private int others;
  private boolean whole;

  /** Of the whole list, or else of the cursor that was heard of longest ago. */
  private long untilNanos;

  private record Heard(Cursor cursor, long movedNanos, long heardNanos) {
    int rank(long now) {
      return cursor.getMessage() == 0 ? 2 : now - movedNanos > ACTIVE_NANOS ? 1 : 0;
    }
  }

  static WriterId writer(Cursor cursor) {
    return new WriterId(cursor.getAuthor(), cursor.getWriter());
  }

  /** With that author, and only the fields that others may see. */
  static Cursor signed(Cursor cursor, String author) {
    return cursor.toBuilder()
        .setAuthor(author)
        .clearRead()
        .clearLasting()
        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
        .build();
  }

  /** The whole list of them all: the cursors most worth showing, and how many people are left. */
  static Cursors.Builder sum(Iterable<Roster> rosters, long now) {
    Map<WriterId, Heard> all = new LinkedHashMap<>();
    Set<String> people = new HashSet<>();
    int others = 0;
    for (Roster roster : rosters) {
      others += roster.others;
      for (Heard heard : roster.cursors.values()) {
        // A client that has changed nodes is listed at the old one until its lease ends.
        all.merge(writer(heard.cursor()), heard, (a, b) -> b.heardNanos - a.heardNanos < 0 ? a : b);
        people.add(heard.cursor().getAuthor());
      }
    }
    List<Heard> ranked = new ArrayList<>(all.values());
    if (ranked.size() > MOST_SHOWN) {
      ranked.sort(Comparator.comparingInt(heard -> heard.rank(now)));
    }
    Cursors.Builder sum = Cursors.newBuilder().setWhole(true);
    for (Heard heard : Iterables.limit(ranked, MOST_SHOWN)) {
      sum.addCursors(heard.cursor());
      people.remove(heard.cursor().getAuthor());
    }
    return sum.setOthers(others + people.size());
  }

  /** Whether its source knows lists. */
  boolean isWhole() {
    return whole;
  }

  /** Whether its source has no word to keep, not even that nobody is there. */
  boolean isSilent() {
    return !whole && cursors.isEmpty();
  }

  int size() {
    return cursors.size();
  }

  int people() {
    return others
        + (int) cursors.values().stream().map(it -> it.cursor.getAuthor()).distinct().count();
  }

  long untilNanos() {
    return untilNanos;
  }

  /** Returns whether that changed anything. */
  boolean put(Object key, Cursor cursor, long now) {
    Heard before = cursors.get(key);
    boolean moved = before == null || hasMoved(before.cursor(), cursor);
    cursors.put(
        key,
        before == null || moved
            ? new Heard(cursor, now, now)
            : new Heard(before.cursor(), before.movedNanos(), now));
    return moved;
  }

  boolean remove(Object key) {
    return cursors.remove(key) != null;
  }

  boolean has(WriterId writer) {
    return cursors.values().stream().anyMatch(heard -> writer(heard.cursor()).equals(writer));
  }

  /** Returns whether that changed anything. */
  boolean hear(Cursors heard, long now) {
    boolean changed = others != heard.getOthers() || whole != heard.getWhole();
    if (heard.getWhole() || whole || cursors.isEmpty()) {
      untilNanos = now + (heard.getWhole() ? LEASE_NANOS : SINGLE_LEASE_NANOS);
    }
    whole = heard.getWhole();
    others = heard.getOthers();
    Set<Object> listed = new HashSet<>();
    for (Cursor cursor : heard.getCursorsList()) {
      WriterId writer = writer(cursor);
      if (cursor.getGone()) {
        changed |= remove(writer);
      } else if (whole || cursors.size() < MOST_SINGLE || cursors.containsKey(writer)) {
        changed |= put(writer, cursor, now);
        listed.add(writer);
      }
    }
    return (whole && cursors.keySet().retainAll(listed)) || changed;
  }

  /** Drops what has not been renewed in time. */
  void expire(long now) {
    if (now - untilNanos < 0) {
      return;
    }
    whole = false;
    others = 0;
    cursors.values().removeIf(heard -> now - heard.heardNanos() >= SINGLE_LEASE_NANOS);
    long oldest = cursors.values().stream().mapToLong(it -> it.heardNanos - now).min().orElse(0);
    untilNanos = now + oldest + SINGLE_LEASE_NANOS;
  }

  private static boolean hasMoved(Cursor before, Cursor now) {
    return before.getWriter() != now.getWriter()
        || before.getMessage() != now.getMessage()
        || before.getAnchor() != now.getAnchor()
        || before.getHead() != now.getHead()
        || before.getNumber() != now.getNumber()
        || (now.getMessage() != 0 && before.getVersion() != now.getVersion());
  }
}
