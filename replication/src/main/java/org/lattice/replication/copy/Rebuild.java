package org.lattice.replication.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Alarm;
import org.lattice.platform.DurableStore;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Rebuilding;
import org.lattice.replication.proto.ReplicationProto.Report;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.Scope;

/**
 * Replaces this node's store with a sibling's. The old one is erased only when a donor has begun to
 * send, and the new one is marked settled last, so after a crash the node simply rebuilds again.
 * Meanwhile the node takes no part in consensus, except to report its term.
 */
public final class Rebuild {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
  private static final long FIRST_SLICE_PATIENCE_NANOS = SECONDS.toNanos(2);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  /**
   * Why a store is needed, and which will do.
   *
   * @param firstDonor the sibling to ask first
   */
  public record Need(String reason, int firstDonor, long minIndex, int minEra) {}

  private final Scope scope;
  private final DurableStore store;
  private final NodeState state;
  private final Need need;
  private final Runnable finished;
  private final Alarm retry;

  /** Read here because the worker changes the state at the end. Null if the term is unknown. */
  private final @Nullable Envelope report;

  private Transfer transfer;

  public Rebuild(Scope scope, NodeState state, Need need, Runnable finished) {
    this.scope = scope;
    this.state = state;
    this.need = need;
    this.finished = finished;
    store = scope.storage().store();
    retry = new Alarm(scope, this::timeOut);
    report =
        state.isKnown()
            ? Envelope.newBuilder()
                .setTerm(state.term())
                .setReport(Report.getDefaultInstance())
                .build()
            : null;
    transfer = new Transfer(need.firstDonor);
  }

  public void start() {
    transfer.request();
  }

  /** Whether a donor is sending. */
  public boolean hasDonor() {
    return transfer.receivedBytes > 0;
  }

  public String describe() {
    if (!hasDonor()) {
      return "waiting for a sibling's store, because " + need.reason;
    }
    return String.format(
        Locale.ROOT,
        "rebuilding from node %d: %.0f of about %.0f MB",
        transfer.donor,
        transfer.receivedBytes / 1e6,
        Math.max(transfer.receivedBytes, transfer.estimatedBytes) / 1e6);
  }

  public void receive(int peer, Envelope message) {
    if (report != null && message.hasProbe()) {
      Envelope.Builder answer = report.toBuilder();
      answer.getReportBuilder().setNonce(message.getProbe().getNonce());
      scope.send(peer, answer);
    } else if (report != null && message.getAppend().getHeartbeat()) {
      scope.send(peer, report.toBuilder().setRebuilding(Rebuilding.getDefaultInstance()));
    } else if (message.hasSliceRequest()) {
      Donor.decline(scope, peer, message.getSliceRequest());
    } else if (message.hasSlice()) {
      transfer.onSlice(message.getSlice());
    }
  }

  private void timeOut() {
    long patience = transfer.next == 0 ? FIRST_SLICE_PATIENCE_NANOS : PATIENCE_NANOS;
    if (transfer.declined || scope.nanos() - transfer.askedNanos > patience) {
      transfer = new Transfer(scope.third(transfer.donor));
    }
    transfer.request();
  }

  /** One attempt, with one donor. One slice is fetched while the one before it is written. */
  private final class Transfer {
    final int donor;
    final long id = scope.random().nextLong();
    final DumpLoader loader = new DumpLoader(store);
    long askedNanos = scope.nanos();
    long next;
    long receivedBytes;
    long estimatedBytes;
    int loading;
    boolean declined;

    Transfer(int donor) {
      this.donor = donor;
    }

    void request() {
      SliceRequest.Builder request =
          SliceRequest.newBuilder()
              .setTransfer(id)
              .setNumber(next)
              .setMinIndex(need.minIndex)
              .setMinEra(need.minEra);
      scope.send(donor, Envelope.newBuilder().setSliceRequest(request));
      retry.after(RETRY_NANOS);
    }

    void onSlice(Slice slice) {
      if (slice.getTransfer() != id || slice.getNumber() != next) {
        return;
      }
      if (slice.getDeclined()) {
        declined = true;
        return;
      }
      retry.cancel();
      boolean first = next++ == 0;
      ByteString data = slice.getData();
      receivedBytes += data.size();
      estimatedBytes = slice.getEstimatedTotalBytes();
      AtomicBoolean complete = new AtomicBoolean();
      loading++;
      scope.inBackground(() -> complete.set(load(first, data)), () -> loaded(complete.get()));
      // An empty slice is past the end, so the dump is complete once the others are loaded.
      if (loading == 1 && !data.isEmpty()) {
        requestNext();
      }
    }

    private void requestNext() {
      askedNanos = scope.nanos();
      request();
    }

    private void loaded(boolean complete) {
      if (complete) {
        scope.end(finished);
      } else if (--loading == 1 && equals(transfer)) {
        requestNext();
      }
    }

    private boolean load(boolean first, ByteString data) {
      if (loader.isComplete()) {
        return true;
      }
      if (first) {
        store.erase();
        store.open();
      }
      loader.load(data);
      if (loader.isComplete()) {
        install(loader.head());
      }
      return loader.isComplete();
    }
  }

  private void install(DumpBlock.Head head) {
    LogFiles.emptyUnreadable(scope.storage().disk());
    try (LogFiles files = new LogFiles(scope.storage().disk())) {
      files.scan();
      // A log that can continue the new store may hold entries that this node acknowledged.
      if (head.getEra() != state.era() || !files.reaches(head.getSettledIndex())) {
        files.erase();
      }
    }
    state.setEra(head.getEra(), head.getOrigin());
    state.save();
    SettledMark.write(store, new Position(head.getSettledIndex(), head.getSettledTerm()));
    store.flush();
  }
}
