package org.lattice.replication.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.lattice.platform.Alarm;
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

  private final Scope scope;
  private final int sliceBytes;
  private final Supplier<DumpBlock.Head> head;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();

  /**
   * Makes a donor.
   *
   * @param head describes the store as it is now
   */
  public Donor(Scope scope, int sliceBytes, Supplier<DumpBlock.Head> head) {
    this.scope = scope;
    this.sliceBytes = sliceBytes;
    this.head = head;
  }

  public static void decline(Scope scope, int peer, SliceRequest request) {
    Slice.Builder refusal =
        Slice.newBuilder()
            .setTransfer(request.getTransfer())
            .setNumber(request.getNumber())
            .setDeclined(true);
    scope.send(peer, Envelope.newBuilder().setSlice(refusal));
  }

  public void onRequest(int peer, SliceRequest request) {
    Transfer transfer = transfers.get(peer);
    if (transfer == null || transfer.id != request.getTransfer()) {
      DumpBlock.Head now = head.get();
      if (request.getNumber() > 0
          || now.getSettledIndex() < request.getMinIndex()
          || now.getEra() < request.getMinEra()) {
        decline(scope, peer, request);
        return;
      }
      if (transfer != null) {
        transfer.end();
      }
      Dump dump = new Dump(scope.storage().store().view(), now);
      transfer = new Transfer(peer, request.getTransfer(), dump);
      transfers.put(peer, transfer);
    }
    transfer.serve(request.getNumber());
  }

  private final class Transfer {
    private final int peer;
    private final long id;
    private final Dump dump;
    private final Alarm abandoned = new Alarm(scope, this::end);
    private final Alarm rested = new Alarm(scope, this::read);
    private Slice latest;
    private long restedNanos = scope.nanos();
    private boolean reading;

    Transfer(int peer, long id, Dump dump) {
      this.peer = peer;
      this.id = id;
      this.dump = dump;
      latest = Slice.newBuilder().setTransfer(id).setNumber(-1).build();
    }

    void serve(long number) {
      abandoned.after(ABANDONED_NANOS);
      if (number == latest.getNumber()) {
        scope.send(peer, Envelope.newBuilder().setSlice(latest));
      } else if (number == latest.getNumber() + 1 && !reading) {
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
