package org.lattice.domain.presence;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.lattice.document.WriterId;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * Cursors waiting to be passed on: only each writer's newest. Each batch takes a few from every
 * conversation, in turn, so more editors make each cursor slower and cost nothing more.
 */
public final class CursorQueue {
  static final int MOST_PER_BATCH = 32;

  /** As many as can each have a turn between their clients' repeats. */
  static final int MOST_PER_CONVERSATION = 512;

  private static final int MOST_CONVERSATIONS = 1024;

  private final Batcher batcher;
  private final Executor gate;
  private final Consumer<List<Cursors>> sink;
  private final Map<String, LinkedHashMap<WriterId, Cursor>> waiting = new LinkedHashMap<>();

  /** Whether a batch waits at the gate. */
  private boolean gated;

  public CursorQueue(Loop loop, long gapNanos, Consumer<List<Cursors>> sink) {
    this(loop, gapNanos, Runnable::run, sink);
  }

  /** Each batch waits for the gate, and then leaves out the writers who have gone meanwhile. */
  public CursorQueue(Loop loop, long gapNanos, Executor gate, Consumer<List<Cursors>> sink) {
    this.gate = gate;
    this.batcher = new Batcher(loop, gapNanos, this::flush);
    this.sink = sink;
  }

  static WriterId writer(Cursor cursor) {
    return new WriterId(cursor.getAuthor(), cursor.getWriter());
  }

  public void add(String conversation, Cursor cursor) {
    if (waiting.size() >= MOST_CONVERSATIONS && !waiting.containsKey(conversation)) {
      return;
    }
    var cursors = waiting.computeIfAbsent(conversation, _ -> new LinkedHashMap<>());
    if (cursors.size() < MOST_PER_CONVERSATION || cursors.containsKey(writer(cursor))) {
      cursors.put(writer(cursor), cursor);
      batcher.request();
    }
  }

  private void flush() {
    if (gated) {
      return;
    }
    List<Cursors> batch = new ArrayList<>();
    waiting.forEach(
        (conversation, cursors) -> {
          Cursors.Builder some = Cursors.newBuilder().setConversation(conversation);
          while (some.getCursorsCount() < MOST_PER_BATCH && !cursors.isEmpty()) {
            some.addCursors(cursors.pollFirstEntry().getValue());
          }
          batch.add(some.build());
        });
    waiting.values().removeIf(Map::isEmpty);
    gated = true;
    gate.execute(
        () -> {
          gated = false;
          if (!waiting.isEmpty()) {
            batcher.request();
          }
          batch.replaceAll(this::withoutGone);
          sink.accept(batch);
        });
  }

  private Cursors withoutGone(Cursors cursors) {
    Map<WriterId, Cursor> newer = waiting.get(cursors.getConversation());
    if (newer == null) {
      return cursors;
    }
    List<Cursor> present = new ArrayList<>(cursors.getCursorsList());
    present.removeIf(
        cursor -> newer.getOrDefault(writer(cursor), Cursor.getDefaultInstance()).getGone());
    return cursors.toBuilder().clearCursors().addAllCursors(present).build();
  }
}
