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
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * The cursors of one conversation on one node. Cursors travel as their clients sent them; only
 * here, just before they are shown, are they mapped to the version that the viewers hold.
 */
public final class Room {
  private static final long GAP_NANOS = 200 * MILLI;
  private static final long EXPIRY_NANOS = 12 * SECOND;
  private static final long NEW_WRITER_GAP_NANOS = SECOND;

  /** After this long without the deltas that it counts, a cursor is shown without a position. */
  private static final long PATIENCE_NANOS = SECOND;

  private final Loop loop;
  private final String conversation;
  private final Audience audience;
  private final Batcher batcher;

  /** The cursor of each of this node's viewers that has one. */
  private final Map<Object, Timed> own = new LinkedHashMap<>();

  /** When each writer was last heard of, longest ago first. */
  private final LinkedHashMap<WriterId, Long> present = new LinkedHashMap<>();

  private final LinkedHashMap<WriterId, Unshown> unshown = new LinkedHashMap<>();

  /** A conversation's viewers on this node, and their way to everyone else. */
  public interface Audience {
    /** At the version that they have been sent, or null while it is not to be had. */
    @Nullable Conversation document();

    void show(Cursors cursors);

    void share(Cursor cursor);
  }

  private record Timed(Cursor cursor, long nanos) {}

  /**
   * A cursor may overtake the deltas that it counts. Someone who keeps typing would then never be
   * shown, so the oldest waits beside the newest.
   */
  private record Unshown(Timed oldest, Timed newest) {}

  public Room(Loop loop, String conversation, Audience audience) {
    this.loop = loop;
    this.conversation = conversation;
    this.audience = audience;
    this.batcher = new Batcher(loop, GAP_NANOS, this::show);
  }

  static Cursor signed(Cursor cursor, String author) {
    return cursor.toBuilder()
        .setAuthor(author)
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
    Conversation document = audience.document();
    if (document == null) {
      return;
    }
    long now = loop.nanos();
    while (!present.isEmpty() && now - present.firstEntry().getValue() > EXPIRY_NANOS) {
      present.pollFirstEntry();
    }
    boolean newcomer = false;
    for (Cursor cursor : cursors) {
      WriterId writer = CursorQueue.writer(cursor);
      boolean known = present.remove(writer) != null;
      if (cursor.getGone()) {
        if (known) {
          queue(writer, new Timed(cursor, now));
        }
      } else if (document.role(cursor.getAuthor()) != null
          && present.size() < CursorQueue.MOST_PER_CONVERSATION) {
        present.put(writer, now);
        queue(writer, new Timed(cursor, now));
        newcomer |= !known;
      }
    }
    if (newcomer) {
      // It need not wait for the clients' next repeats to see who is here.
      own.values().forEach(timed -> audience.share(timed.cursor()));
    }
  }

  private void queue(WriterId writer, Timed cursor) {
    Unshown before = unshown.get(writer);
    if (before != null || unshown.size() < CursorQueue.MOST_PER_CONVERSATION) {
      unshown.put(writer, new Unshown(before == null ? cursor : before.oldest(), cursor));
      batcher.request();
    }
  }

  private void show() {
    Conversation document = audience.document();
    if (document == null) {
      unshown.clear();
      return;
    }
    List<Cursor> shown = new ArrayList<>();
    for (int i = unshown.size(); i > 0 && shown.size() < CursorQueue.MOST_PER_BATCH; i--) {
      var next = unshown.pollFirstEntry();
      Timed oldest = next.getValue().oldest();
      Timed newest = next.getValue().newest();
      if (isDue(newest, document)) {
        shown.add(locate(newest.cursor(), document));
      } else if (isDue(oldest, document)) {
        shown.add(locate(oldest.cursor(), document));
        unshown.put(next.getKey(), new Unshown(newest, newest));
      } else {
        unshown.put(next.getKey(), next.getValue());
      }
    }
    if (!unshown.isEmpty()) {
      batcher.request();
    }
    if (!shown.isEmpty()) {
      audience.show(
          Cursors.newBuilder().setConversation(conversation).addAllCursors(shown).build());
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
