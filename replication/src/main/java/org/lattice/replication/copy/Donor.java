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
 * Decides whether a sibling that rebuilds, or a guest, may have this node's store, and gives it.
 */
public final class Donor {
  private static final long ABANDONED_NANOS = SECONDS.toNanos(60);

  /** A transfer whose requests have stopped for so long holds up no other. */
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /** What a donor needs of its node. */
  public interface Owner extends FileSupply.Source {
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
    if (transfer == null
        || transfer.id != request.getTransfer()
        || !transfer.supply.knows(request)) {
      DumpBlock.Head now = owner.describeStore();
      if (request.getNumber() > 0 || owner.leavesToLeader(peer) || !willDo(now, peer, request)) {
        decline(now, peer, request);
        return;
      }
      if (transfer != null) {
        transfer.end();
      }
      transfer = new Transfer(peer, request);
      transfers.put(peer, transfer);
    }
    transfer.askedNanos = scope.nanos();
    transfer.abandoned.after(ABANDONED_NANOS);
    transfer.supply.serve(request);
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
    final int peer;
    final long id;
    final FileSupply supply;
    final Alarm abandoned = new Alarm(scope, this::end);
    long askedNanos;

    Transfer(int peer, SliceRequest first) {
      this.peer = peer;
      id = first.getTransfer();
      supply = new FileSupply(scope, owner, sliceBytes, this::send);
    }

    private void send(Slice.Builder slice) {
      scope.send(peer, Envelope.newBuilder().setSlice(slice.setTransfer(id)));
    }

    void end() {
      abandoned.cancel();
      transfers.remove(peer);
      supply.close();
    }
  }
}
