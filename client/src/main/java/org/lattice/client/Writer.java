package org.lattice.client;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lattice.document.AccessOrder;
import org.lattice.document.Delta;
import org.lattice.document.Prerequisite;
import org.lattice.document.WriterId;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Deferred;
import org.lattice.protocol.proto.ClientProto.Refused;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Submit;

/**
 * Gets one writer's deltas saved: sends them in order, and again after a reconnect or a deferral,
 * until each has its answer. It needs no document, so it outlives a closed conversation.
 */
final class Writer {
  /** Sent but neither held nor saved. A server defers far more than this, which wastes the link. */
  private static final long WINDOW_BYTES = 4 << 20;

  private static final int MIN_RETRY_MILLIS = 10;

  private static final class Pending {
    final Delta delta;
    final Turns.Turn turn;

    /** The bytes of all the writer's earlier deltas. */
    final long offset;

    boolean saved;
    boolean sent;
    long sentNanos;

    Pending(Delta delta, Turns.Turn turn, long offset) {
      this.turn = turn;
      this.delta = delta;
      this.offset = offset;
    }
  }

  private final Client client;
  private final String conversation;
  private final WriterId id;
  private final WriterListener listener;
  private final Draft draft = new Draft(this);
  private final Throttle throttle;

  /** From the oldest unsaved delta on, without gaps, even where answers came out of order. */
  private final NavigableMap<Long, Pending> pending = new TreeMap<>();

  private long totalBytes;
  private long answeredBytes;
  private long nextToSend;
  private long heldNumber;
  private long savedVersion;
  private boolean refused;
  private Loop.@Nullable Timer deferral;

  Writer(Client client, String conversation, WriterId id, WriterListener listener) {
    this.client = client;
    this.conversation = conversation;
    this.id = id;
    this.listener = listener;
    this.throttle = new Throttle(client.loop(), () -> client.flushSoon(this));
  }

  String conversation() {
    return conversation;
  }

  WriterId id() {
    return id;
  }

  Draft draft() {
    return draft;
  }

  /** The highest version that a delta of this writer was saved at. */
  long savedVersion() {
    return savedVersion;
  }

  boolean isRefused() {
    return refused;
  }

  /** Whether its oldest unsaved delta is the one that creates the conversation. */
  boolean creates() {
    Pending first = pending.get(1L);
    return first != null && first.delta.creates();
  }

  /** Whether no server has seen anything of it. */
  boolean isUnsent() {
    draft.seal();
    Pending first = pending.get(1L);
    return first != null && !first.sent;
  }

  SaveState state() {
    if (isDone()) {
      return SaveState.SAVED;
    }
    return draft.isEmpty() && heldNumber >= pending.lastKey()
        ? SaveState.HELD
        : SaveState.ON_DEVICE;
  }

  private boolean isDone() {
    return draft.isEmpty() && pending.isEmpty();
  }

  /** Only for a writer that still awaits an answer. */
  Unsaved unsaved() {
    draft.seal();
    return new Unsaved(conversation, deltas(pending));
  }

  void add(Delta delta) {
    pending.put(delta.number(), new Pending(delta, client.turns().take(this, delta), totalBytes));
    totalBytes += delta.bytes().size();
  }

  /** Starts again from the oldest unsaved delta, as every new connection must. */
  void rewind() {
    endDeferral();
    nextToSend = 0;
    answeredBytes = pending.isEmpty() ? totalBytes : pending.firstEntry().getValue().offset;
  }

  /**
   * Sends whatever is due. Whatever waits stays in the draft, where later edits can join it.
   *
   * @param urgent whether to pass the {@link Throttle}
   */
  void flush(NodeConnection connection, boolean urgent) {
    if (deferral != null) {
      return;
    }
    boolean seals = urgent || gatheringNanos() == 0;
    for (Pending next; connection.takesDeltas() && (next = nextInWindow(seals)) != null; ) {
      if (!next.sent) {
        if (client.holdsBack(this, next.turn)) {
          return;
        }
        next.sent = true;
        next.sentNanos = throttle.sent();
      }
      nextToSend = next.delta.number() + 1;
      connection.send(
          ClientMessage.newBuilder()
              .setSubmit(
                  Submit.newBuilder().setConversation(conversation).setDelta(next.delta.bytes()))
              .build());
    }
  }

  /** Whether another writer's delta must wait for one of these. */
  boolean precedes(Turns.Turn other) {
    for (Pending own : pending.values()) {
      if (!own.saved && other.mustFollow(own.turn, own.delta.number() <= heldNumber)) {
        return true;
      }
    }
    return false;
  }

  /** Its last unsaved delta that hides something, if there is one. */
  Optional<Prerequisite> lastHiding() {
    return pending.reversed().values().stream()
        .filter(it -> it.delta.ops().stream().anyMatch(AccessOrder::hides))
        .findFirst()
        .map(it -> new Prerequisite(id.id(), it.delta.number()));
  }

  /** For how much longer the draft gathers, or 0. */
  long gatheringNanos() {
    if (draft.isEmpty()) {
      return 0;
    }
    if (pending.isEmpty()) {
      return throttle.waitNanos(0, 0, 0);
    }
    if (nextToSend <= pending.lastKey()) {
      return 0; // The draft can go with the deltas that have yet to leave.
    }
    Map.Entry<Long, Pending> unanswered = pending.higherEntry(heldNumber);
    return throttle.waitNanos(
        pending.size(),
        pending.firstEntry().getValue().sentNanos,
        unanswered == null ? 0 : client.loop().nanos() - unanswered.getValue().sentNanos);
  }

  private @Nullable Pending nextInWindow(boolean seals) {
    if (seals && totalBytes - answeredBytes < WINDOW_BYTES) {
      draft.seal();
    }
    Map.Entry<Long, Pending> next = pending.ceilingEntry(nextToSend);
    return next != null && next.getValue().offset - answeredBytes < WINDOW_BYTES
        ? next.getValue()
        : null;
  }

  void receive(ServerMessage answer) {
    switch (answer.getKindCase()) {
      case HELD -> {
        throttle.asked(answer.getHeld().getGatherMs());
        held(answer.getHeld().getNumber());
      }
      case SAVED -> {
        throttle.asked(answer.getSaved().getGatherMs());
        saved(answer.getSaved());
      }
      case REFUSED -> refused(answer.getRefused());
      case DEFERRED -> deferred(answer.getDeferred());
      default -> throw new IllegalArgumentException("not an answer: " + answer.getKindCase());
    }
  }

  private void held(long number) {
    Map.Entry<Long, Pending> last = pending.floorEntry(number);
    if (last != null) {
      answered(last.getValue());
      if (last.getKey() > heldNumber) {
        heldNumber = last.getKey();
        listener.held(id.id(), heldNumber);
      }
    }
  }

  private void saved(Saved saved) {
    Pending answered = pending.get(saved.getNumber());
    if (answered == null || answered.saved) {
      return;
    }
    answered.saved = true;
    if (answered.sent) {
      throttle.saved(answered.sentNanos);
    }
    answered(answered);
    savedVersion = Math.max(savedVersion, saved.getVersion());
    while (!pending.isEmpty() && pending.firstEntry().getValue().saved) {
      pending.pollFirstEntry();
    }
    retireIfDone();
    listener.saved(answered.delta, saved.getVersion(), saved.getHash());
  }

  private void answered(Pending last) {
    answeredBytes = Math.max(answeredBytes, last.offset + last.delta.bytes().size());
    if (!draft.isEmpty() || pending.ceilingKey(nextToSend) != null) {
      client.flushSoon(this);
    }
  }

  /** Gives up the refused deltas. Earlier ones stay until their own answers come. */
  private void refused(Refused refusal) {
    draft.seal();
    Map<Long, Pending> tail = pending.tailMap(refusal.getNumber(), true);
    List<Delta> lost = deltas(tail);
    if (lost.isEmpty()) {
      return;
    }
    List<Writer> invitations =
        lost.getFirst().creates() ? client.writersAfterCreation(this) : List.of();
    tail.clear();
    refused = true;
    retireIfDone();
    client.writerRefused(this);
    // Only now may listeners run, or one could invite again, into the conversation that exists.
    invitations.forEach(later -> later.refused(refusal));
    listener.refused(new Unsaved(conversation, lost), refusal.getCode(), refusal.getReason());
  }

  private void deferred(Deferred deferred) {
    nextToSend = Math.min(nextToSend, deferred.getNumber());
    // A server that has been restored may no longer have what it held.
    heldNumber = Math.min(heldNumber, deferred.getNumber() - 1);
    if (deferral == null) {
      long millis = Math.max(MIN_RETRY_MILLIS, Integer.toUnsignedLong(deferred.getRetryMs()));
      deferral =
          client
              .loop()
              .schedule(
                  TimeUnit.MILLISECONDS.toNanos(millis),
                  () -> {
                    deferral = null;
                    client.flushSoon(this);
                  });
    }
  }

  private void retireIfDone() {
    if (isDone()) {
      endDeferral();
      client.retire(this);
    }
  }

  private void endDeferral() {
    if (deferral != null) {
      deferral.cancel();
      deferral = null;
    }
  }

  private static List<Delta> deltas(Map<Long, Pending> range) {
    return range.values().stream().map(pending -> pending.delta).toList();
  }
}
