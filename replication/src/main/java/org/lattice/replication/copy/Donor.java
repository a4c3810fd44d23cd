package org.lattice.replication.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.TreeMap;
import org.lattice.platform.Alarm;
import org.lattice.replication.log.Position;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.Scope;

/**
 * Gives this node's store to siblings that rebuild, one slice for each request. Slices are read off
 * the loop, and the donor rests between them so that live traffic keeps most of its core.
 */
public final class Donor {
  private static final int REST_PER_WORK = 2;
  private static final long MAX_REST_NANOS = SECONDS.toNanos(1);
  private static final long ABANDONED_NANOS = SECONDS.toNanos(60);

  /** A transfer whose requests have stopped for so long holds up no other. */
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /** What a donor needs of its node. */
  public interface Owner {
    /** The store as it is now. */
    DumpBlock.Head describeStore();

    /** Whether the peer may take the store in place of one of another origin. */
    boolean isUndisputedFor(int peer);

    /** Whether the peer must take the leader's store, because this one differs from it. */
    boolean leavesToLeader(int peer);

    /** Whether the node is known to have lost entries. */
    boolean isLacking();

    boolean isProven();

    Position last();

    int term();
  }

  private final Scope scope;
  private final int sliceBytes;
  private final Owner owner;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();

  public Donor(Scope scope, int sliceBytes, Owner owner) {
    this.scope = scope;
    this.sliceBytes = sliceBytes;
    this.owner = owner;
  }

  static Slice.Builder answer(SliceRequest request) {
    return Slice.newBuilder().setTransfer(request.getTransfer()).setNumber(request.getNumber());
  }

  public void onRequest(int peer, SliceRequest request) {
    Transfer transfer = transfers.get(peer);
    if (transfer == null || transfer.id != request.getTransfer()) {
      DumpBlock.Head now = owner.describeStore();
      if (request.getNumber() > 0 || owner.leavesToLeader(peer) || !willDo(now, peer, request)) {
        decline(now, peer, request);
        return;
      }
      if (transfer != null) {
        transfer.end();
      }
      Dump dump = new Dump(scope.storage().store().view(), now);
      transfer = new Transfer(peer, request.getTransfer(), dump);
      transfers.put(peer, transfer);
    }
    transfer.serve(request);
  }

  private boolean willDo(DumpBlock.Head store, int peer, SliceRequest request) {
    boolean recent =
        store.getEra() >= request.getMinEra() && store.getSettledIndex() >= request.getMinIndex();
    if (!owner.isUndisputedFor(peer)) {
      return false;
    }
    if (!request.hasOrigin()) {
      return recent;
    }
    // Two siblings that erased their stores at once would leave this one the only copy.
    Transfer other = transfers.get(scope.third(peer));
    // An empty store is the start of every history.
    return (store.getOrigin() == request.getOrigin()
            || (store.getSettledIndex() == 0 && store.getEra() == request.getMinEra()))
        && (recent || store.getEra() > request.getMinEra())
        && (other == null || scope.nanos() - other.askedNanos > IDLE_NANOS);
  }

  private void decline(DumpBlock.Head store, int peer, SliceRequest request) {
    Slice.Builder refusal = answer(request).setDeclined(true);
    if (!owner.isLacking() && owner.isUndisputedFor(peer)) {
      refusal
          .getIntactBuilder()
          .setEra(store.getEra())
          // The peer settles for the store that reaches further.
          .setSettledIndex(owner.leavesToLeader(peer) ? 0 : store.getSettledIndex())
          .setLastIndex(owner.last().index())
          .setLastTerm(owner.last().term())
          .setTerm(owner.term())
          .setProven(owner.isProven());
    }
    scope.send(peer, Envelope.newBuilder().setSlice(refusal));
  }

  private final class Transfer {
    private final int peer;
    private final long id;
    private final Dump dump;
    private final Alarm abandoned = new Alarm(scope, this::end);
    private final Alarm rested = new Alarm(scope, this::read);
    private Slice latest;
    private int attempt;
    private long askedNanos;
    private long restedNanos = scope.nanos();
    private boolean reading;

    Transfer(int peer, long id, Dump dump) {
      this.peer = peer;
      this.id = id;
      this.dump = dump;
      latest = Slice.newBuilder().setTransfer(id).setNumber(-1).build();
    }

    /** A repeat gets a few bytes, since on a slow link the data may still be on its way. */
    void serve(SliceRequest request) {
      askedNanos = scope.nanos();
      abandoned.after(ABANDONED_NANOS);
      long number = request.getNumber();
      if (number == latest.getNumber() && request.getAttempt() > attempt) {
        attempt = request.getAttempt();
        scope.send(peer, Envelope.newBuilder().setSlice(latest));
      } else if (number == latest.getNumber()) {
        scope.send(peer, Envelope.newBuilder().setSlice(answer(request).setSentAttempt(attempt)));
      } else if (number == latest.getNumber() + 1 && reading) {
        scope.send(peer, Envelope.newBuilder().setSlice(answer(request).setPending(true)));
      } else if (number == latest.getNumber() + 1) {
        reading = true;
        rested.after(Math.max(0, restedNanos - scope.nanos()));
      }
    }

    private void read() {
      long startNanos = scope.nanos();
      Slice.Builder next = latest.toBuilder().setNumber(latest.getNumber() + 1);
      scope.inBackground(
          () -> {
            if (next.getNumber() == 0) {
              next.setEstimatedTotalBytes(dump.estimatedBytes());
              return;
            }
            next.setData(dump.read(sliceBytes));
            if (next.getData().size() < sliceBytes) {
              dump.close();
            }
          },
          () -> {
            long now = scope.nanos();
            restedNanos = now + Math.min(MAX_REST_NANOS, REST_PER_WORK * (now - startNanos));
            reading = false;
            attempt = 0;
            latest = next.build();
            scope.send(peer, Envelope.newBuilder().setSlice(latest));
          });
    }

    void end() {
      abandoned.cancel();
      rested.cancel();
      transfers.remove(peer);
      scope.inBackground(dump::close, () -> {});
    }
  }
}
