package org.lattice.replication.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.lattice.platform.Alarm;
import org.lattice.replication.proto.ReplicationProto.BarrierReply;
import org.lattice.replication.proto.ReplicationProto.BarrierRequest;
import org.lattice.replication.proto.ReplicationProto.Envelope;

/**
 * Tasks that wait for everything committed before them.
 *
 * <p>One round trip between the leader and either follower is enough. If both are in the leader's
 * term after the tasks arrived, they are a majority that had elected nobody later, so the leader's
 * index covers every commit.
 */
final class Barriers {
  /** Stands for the read index of a node that does not lead. */
  static final long NOT_LEADER = -1;

  private record Confirmed(long index, List<Runnable> tasks) {}

  private final Parts parts;
  private final LongSupplier readIndex;
  private final Alarm retry;
  private final Deque<Confirmed> confirmed = new ArrayDeque<>();
  private List<Runnable> asked = new ArrayList<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private long id;
  private int term;

  Barriers(Parts parts, long nonce, LongSupplier readIndex) {
    this.parts = parts;
    this.readIndex = readIndex;
    id = nonce;
    retry = new Alarm(parts.scope(), this::sendRequest);
  }

  /** Returns whether {@link #ask} has something new to do. */
  boolean add(Runnable task) {
    waiting.add(task);
    return waiting.size() == 1 && asked.isEmpty();
  }

  void ask() {
    if (term != parts.core().term()) {
      // An index from the last leader may never be reached under the next.
      term = parts.core().term();
      waiting.addAll(0, asked);
      asked.clear();
      while (!confirmed.isEmpty()) {
        waiting.addAll(0, confirmed.removeLast().tasks);
      }
    }
    if (asked.isEmpty() && !waiting.isEmpty() && parts.core().leader() != RaftCore.NO_LEADER) {
      asked.addAll(waiting);
      waiting.clear();
      id++;
      if (parts.scope().peers().isEmpty()) {
        confirm(readIndex.getAsLong());
      } else {
        sendRequest();
      }
    }
  }

  private void sendRequest() {
    if (asked.isEmpty()) {
      return;
    }
    Envelope.Builder request =
        Envelope.newBuilder().setBarrierRequest(BarrierRequest.newBuilder().setId(id));
    if (parts.core().isLeader()) {
      parts.broadcast(request);
    } else if (parts.core().leader() != RaftCore.NO_LEADER) {
      parts.send(parts.core().leader(), request);
    }
    retry.after(Timing.RETRY);
  }

  void onRequest(int peer, BarrierRequest request) {
    BarrierReply.Builder reply = BarrierReply.newBuilder().setId(request.getId());
    long index = readIndex.getAsLong();
    if (index != NOT_LEADER) {
      reply.setIndex(index);
    }
    parts.send(peer, Envelope.newBuilder().setBarrierReply(reply));
  }

  void onReply(int replyTerm, BarrierReply reply) {
    long index = reply.hasIndex() ? reply.getIndex() : readIndex.getAsLong();
    if (reply.getId() == id && replyTerm == term && !asked.isEmpty() && index != NOT_LEADER) {
      confirm(index);
    }
  }

  private void confirm(long index) {
    confirmed.add(new Confirmed(index, asked));
    asked = new ArrayList<>();
  }

  void release(long applied) {
    while (!confirmed.isEmpty() && confirmed.getFirst().index <= applied) {
      for (Runnable task : confirmed.removeFirst().tasks) {
        parts.scope().run(task);
      }
    }
  }
}
