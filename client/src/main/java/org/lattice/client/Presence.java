package org.lattice.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Anchor;
import org.lattice.document.LocalConversation;
import org.lattice.document.WriterId;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * The cursors of one document. They are repeated and expire until the server sends its whole list,
 * which a node of 0.5.0 never does. From then on they last, and no timer runs.
 */
final class Presence {
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** Its ends follow edits. A caret needs only one, and a writer in no message has none. */
  private record Selection(long message, List<Anchor> ends, long atNanos) {
    void release() {
      ends.forEach(Anchor::release);
    }
  }

  private final Client client;
  private final Loop loop;
  private final OpenConversation conversation;
  private final Writer writer;
  private final ConversationListener listener;

  /** Least recently heard first. */
  private final LinkedHashMap<WriterId, Selection> others = new LinkedHashMap<>();

  private boolean lasting;
  private int unshownCount;
  private boolean isShown;
  private @Nullable Selection own;

  /** Set from an edit until the typing has paused, when newcomers need to know where it ended. */
  private Loop.@Nullable Timer settling;

  private long editedNanos;

  /** Unless 0, a read mark for the next announcement. */
  private long read;

  private Loop.@Nullable Timer announcement;
  private Loop.@Nullable Timer expiry;

  Presence(
      Client client, OpenConversation conversation, Writer writer, ConversationListener listener) {
    this.client = client;
    this.loop = client.loop();
    this.conversation = conversation;
    this.writer = writer;
    this.listener = listener;
  }

  void show(long message, int anchor, int head) {
    LocalConversation document = conversation.document();
    List<Anchor> ends =
        message == 0
            ? List.of()
            : List.of(document.anchor(message, anchor), document.anchor(message, head));
    dropOwn();
    own = new Selection(message, ends, loop.nanos());
    announceAfter(0);
  }

  void markRead() {
    if (own != null) {
      read = conversation.version();
      announceAfter(0);
    }
  }

  void edited() {
    editedNanos = loop.nanos();
    if (settling == null && lasting && own != null && own.message != 0) {
      settling = loop.schedule(REPEAT_NANOS, this::settle);
    }
  }

  /** The server may no longer have this cursor, or say what becomes of the others. */
  void doubt() {
    if (lasting) {
      lasting = false;
      unshownCount = 0;
      others.replaceAll((_, it) -> new Selection(it.message, it.ends, loop.nanos()));
      awaitExpiry();
    }
  }

  /** After an Open. */
  void renew() {
    doubt();
    announceAfter(0);
  }

  int unshownCount() {
    return Math.max(0, own != null && !isShown ? unshownCount - 1 : unshownCount);
  }

  void hide() {
    if (own != null) {
      dropOwn();
      send(Cursor.newBuilder().setGone(true));
    }
  }

  void clear() {
    dropOwn();
    others.values().forEach(Selection::release);
    others.clear();
    if (expiry != null) {
      expiry.cancel();
    }
  }

  List<RemoteCursor> others() {
    return others.entrySet().stream().map(Presence::describe).toList();
  }

  private static RemoteCursor describe(Map.Entry<WriterId, Selection> cursor) {
    List<Anchor> ends = cursor.getValue().ends;
    return ends.isEmpty()
        ? new RemoteCursor(cursor.getKey(), 0, 0, 0)
        : new RemoteCursor(
            cursor.getKey(),
            cursor.getValue().message,
            ends.getFirst().position(),
            ends.getLast().position());
  }

  void receive(Cursors cursors) {
    if (cursors.getWhole()) {
      lasting = true;
      isShown = false;
      others.values().forEach(Selection::release);
      others.clear();
    } else if (lasting && !cursors.hasOthers()) {
      renew();
    }
    unshownCount = cursors.getOthers();
    for (Cursor cursor : cursors.getCursorsList()) {
      WriterId who = new WriterId(cursor.getAuthor(), cursor.getWriter());
      if (who.equals(writer.id())) {
        isShown = !cursor.getGone();
      } else {
        Selection old = others.remove(who);
        if (old != null) {
          old.release();
        }
        if (!cursor.getGone()) {
          others.put(who, locate(cursor));
        }
      }
    }
    awaitExpiry();
    listener.cursorsChanged(conversation);
  }

  /** A cursor that does not fit the document still shows that its writer is present. */
  private Selection locate(Cursor cursor) {
    LocalConversation document = conversation.document();
    long message = cursor.getMessage();
    if (cursor.getVersion() != conversation.version() || document.message(message) == null) {
      return new Selection(0, List.of(), loop.nanos());
    }
    Anchor head = document.remoteAnchor(message, cursor.getHead());
    List<Anchor> ends =
        cursor.getAnchor() == cursor.getHead()
            ? List.of(head)
            : List.of(document.remoteAnchor(message, cursor.getAnchor()), head);
    return new Selection(message, ends, loop.nanos());
  }

  private void awaitExpiry() {
    if (!lasting && expiry == null && !others.isEmpty()) {
      long due = others.firstEntry().getValue().atNanos + EXPIRY_NANOS;
      expiry = loop.schedule(Math.max(0, due - loop.nanos()), this::expire);
    }
  }

  private void expire() {
    expiry = null;
    int before = others.size();
    while (!lasting
        && !others.isEmpty()
        && loop.nanos() - others.firstEntry().getValue().atNanos >= EXPIRY_NANOS) {
      others.pollFirstEntry().getValue().release();
    }
    awaitExpiry();
    if (others.size() < before) {
      listener.cursorsChanged(conversation);
    }
  }

  private void settle() {
    long left = editedNanos + REPEAT_NANOS - loop.nanos();
    settling = left > 0 ? loop.schedule(left, this::settle) : null;
    if (left <= 0) {
      announceAfter(0);
    }
  }

  private void announceAfter(long nanos) {
    if (announcement != null) {
      announcement.cancel();
    }
    announcement = loop.schedule(nanos, this::announce);
  }

  private void repeat() {
    if (!lasting) {
      announce();
    }
  }

  private void announce() {
    if (own == null) {
      return;
    }
    long gathering = writer.gatheringNanos();
    if (gathering > 0) {
      // Sending it now would take the draft along, and so undo the gathering.
      announcement = loop.schedule(gathering, this::announce);
      return;
    }
    Cursor.Builder cursor =
        Cursor.newBuilder().setMessage(own.message).setRead(read).setLasting(!lasting);
    read = 0;
    if (!own.ends.isEmpty()) {
      cursor.setAnchor(own.ends.getFirst().itemPosition());
      cursor.setHead(own.ends.getLast().itemPosition());
    }
    send(cursor);
    announcement = lasting ? null : loop.schedule(REPEAT_NANOS, this::repeat);
  }

  private void send(Cursor.Builder cursor) {
    // The positions count the writer's unsaved items, so the server must have those first.
    client.sendDeltas(writer);
    cursor
        .setAuthor(writer.id().author())
        .setWriter(writer.id().id())
        .setVersion(conversation.version())
        .setNumber(writer.draft().number());
    client.send(
        ClientMessage.newBuilder()
            .setCursors(
                Cursors.newBuilder().setConversation(conversation.id()).addCursors(cursor)));
  }

  private void dropOwn() {
    if (own != null) {
      own.release();
      own = null;
    }
    if (announcement != null) {
      announcement.cancel();
      announcement = null;
    }
  }
}
