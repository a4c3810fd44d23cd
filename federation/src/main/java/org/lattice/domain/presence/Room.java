package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.WriterId;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * The cursors of one conversation on one node. Cursors travel as their clients sent them; only
 * here, just before they are shown, are they mapped to the version that the viewers hold.
 *
 * <p>Most cursors that arrive are repeats, which only keep their writer present. The room repeats
 * them all together, in frames that the viewers get anyway.
 */
public final class Room {
  private static final long GAP_NANOS = 200 * MILLI;
  private static final long EXPIRY_NANOS = 12 * SECOND;
  private static final long REPEAT_NANOS = 4 * SECOND;

  /** With {@link #REPEAT_NANOS}, well within the time after which a client drops a cursor. */
  private static final long REPEAT_DELAY_NANOS = 4 * SECOND;

  /** Those who watch typing get a frame this often. */
  private static final long MOVE_DELAY_NANOS = 400 * MILLI;

  private static final long NEW_WRITER_GAP_NANOS = SECOND;

  /** After this long without the deltas that it counts, a cursor is shown without a position. */
  private static final long PATIENCE_NANOS = SECOND;

  private final Loop loop;
  private final String conversation;
  private final Audience audience;
  private final Batcher batcher;
  private final Alarm sweep;
  private long repeatedNanos;

  /** The cursor of each of this node's viewers that has one. */
  private final Map<Object, Timed> own = new LinkedHashMap<>();

  /** What was last heard of each writer, longest ago first. */
  private final LinkedHashMap<WriterId, Timed> present = new LinkedHashMap<>();

  private final LinkedHashMap<WriterId, Unshown> unshown = new LinkedHashMap<>();

  /** A conversation's viewers on this node, and their way to everyone else. */
  public interface Audience {
    /** At the version that they have been sent, or null while it is not to be had. */
    @Nullable Conversation document();

    boolean hasViewers();

    /** It may wait so long for another frame to carry it. */
    void show(Cursors cursors, long delayNanos);

    void share(Cursor cursor);
  }

  private record Timed(Cursor cursor, long nanos) {}

  /**
   * A cursor may overtake the deltas that it counts. Someone who keeps typing would then never be
   * shown, so the oldest waits beside the newest.
   */
  private record Unshown(Timed oldest, Timed newest, boolean news) {}

  public Room(Loop loop, String conversation, Audience audience) {
    this.loop = loop;
    this.conversation = conversation;
    this.audience = audience;
    this.batcher = new Batcher(loop, GAP_NANOS, this::show);
    this.sweep = new Alarm(loop, this::sweep);
    this.repeatedNanos = loop.nanos();
  }

  static Cursor signed(Cursor cursor, String author) {
    if (cursor.getAuthor().equals(author)
        && cursor.getRead() == 0
        && cursor.getUnknownFields().getSerializedSize() == 0) {
      return cursor;
    }
    return cursor.toBuilder()
        .setAuthor(author)
        .clearRead()
        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
        .build();
  }

  /** A viewer's own cursor, whoever it names as its author. A viewer has one at a time. */
  public void moved(Object viewer, String address, Cursor sent) {
    Cursor cursor = signed(sent, address);
    Timed before = own.get(viewer);
    long since = loop.nanos();
    if (before != null && before.cursor().getWriter() == cursor.getWriter()) {
      since = before.nanos();
    } else if (before != null) {
      if (since - before.nanos() < NEW_WRITER_GAP_NANOS) {
        return; // Or one client could fill the room.
      }
      left(viewer);
    } else {
      repeat(true);
    }
    own.put(viewer, new Timed(cursor, since));
    audience.share(cursor);
  }

  public void left(Object viewer) {
    Timed last = own.remove(viewer);
    if (last != null) {
      audience.share(last.cursor().toBuilder().setGone(true).build());
    }
  }

  /** From anywhere, this node included. */
  public void heard(List<Cursor> cursors) {
    Conversation document = audience.hasViewers() ? audience.document() : null;
    if (document == null) {
      return;
    }
    long now = loop.nanos();
    boolean newcomer = false;
    for (Cursor cursor : cursors) {
      WriterId writer = CursorQueue.writer(cursor);
      Timed before = present.remove(writer);
      Timed heard = new Timed(cursor, now);
      if (cursor.getGone()) {
        if (before != null) {
          queue(writer, heard, true);
        }
      } else if (document.role(cursor.getAuthor()) != null
          && present.size() < CursorQueue.MOST_PER_CONVERSATION) {
        present.put(writer, heard);
        if (before == null || hasMoved(before.cursor(), cursor)) {
          queue(writer, heard, true);
        }
        if (before == null) {
          newcomer = true;
          sweep.roughlyWithin(REPEAT_NANOS);
        }
      }
    }
    if (newcomer) {
      // It need not wait for the clients' next repeats to see who is here.
      own.values().forEach(timed -> audience.share(timed.cursor()));
    }
  }

  private static boolean hasMoved(Cursor before, Cursor now) {
    return before.getMessage() != now.getMessage()
        || before.getAnchor() != now.getAnchor()
        || before.getHead() != now.getHead()
        || before.getNumber() != now.getNumber()
        || (now.getMessage() != 0 && before.getVersion() != now.getVersion());
  }

  private void sweep() {
    long now = loop.nanos();
    while (!present.isEmpty() && now - present.firstEntry().getValue().nanos() >= EXPIRY_NANOS) {
      var silent = present.pollFirstEntry();
      Cursor gone = silent.getValue().cursor().toBuilder().setGone(true).build();
      queue(silent.getKey(), new Timed(gone, now), true);
    }
    if (now - repeatedNanos >= REPEAT_NANOS) {
      repeat(false);
    }
    if (!present.isEmpty()) {
      long expiry = present.firstEntry().getValue().nanos() + EXPIRY_NANOS;
      sweep.roughlyWithin(Math.min(expiry, repeatedNanos + REPEAT_NANOS) - now);
    }
  }

  /** It is news to a viewer who has just come. */
  private void repeat(boolean news) {
    repeatedNanos = loop.nanos();
    present.forEach((writer, cursor) -> queue(writer, cursor, news));
  }

  private void queue(WriterId writer, Timed cursor, boolean news) {
    Unshown before = unshown.get(writer);
    if (before != null || unshown.size() < CursorQueue.MOST_PER_CONVERSATION) {
      unshown.put(
          writer,
          before == null
              ? new Unshown(cursor, cursor, news)
              : new Unshown(before.oldest(), cursor, news || before.news()));
      batcher.request();
    }
  }

  private void show() {
    Conversation document = audience.hasViewers() ? audience.document() : null;
    if (document == null) {
      unshown.clear();
      return;
    }
    List<Cursor> shown = new ArrayList<>();
    boolean news = false;
    for (int i = unshown.size(); i > 0 && shown.size() < CursorQueue.MOST_PER_BATCH; i--) {
      var next = unshown.pollFirstEntry();
      Timed oldest = next.getValue().oldest();
      Timed newest = next.getValue().newest();
      news |= next.getValue().news();
      if (isDue(newest, document)) {
        shown.add(locate(newest.cursor(), document));
      } else if (isDue(oldest, document)) {
        shown.add(locate(oldest.cursor(), document));
        unshown.put(next.getKey(), new Unshown(newest, newest, true));
      } else {
        unshown.put(next.getKey(), next.getValue());
      }
    }
    if (!unshown.isEmpty()) {
      batcher.request();
    }
    if (!shown.isEmpty()) {
      audience.show(
          Cursors.newBuilder().setConversation(conversation).addAllCursors(shown).build(),
          news ? MOVE_DELAY_NANOS : REPEAT_DELAY_NANOS);
    }
  }

  private boolean isDue(Timed timed, Conversation document) {
    Cursor cursor = timed.cursor();
    return cursor.getGone()
        || cursor.getMessage() == 0
        || fits(cursor, document)
        || loop.nanos() - timed.nanos() > PATIENCE_NANOS;
  }

  private static boolean fits(Cursor cursor, Conversation document) {
    return cursor.getVersion() <= document.version()
        && cursor.getNumber() <= document.lastNumber(CursorQueue.writer(cursor));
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
    return fits(cursor, document) && !cursor.getGone()
        ? document.locate(
            CursorQueue.writer(cursor), cursor.getVersion(), cursor.getMessage(), position)
        : -1;
  }
}
