package org.lattice.replication.copy;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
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
 *
 * <p>A node whose files failed asks for a store that its own log continues. It settles for less,
 * and gives up that log, only if both siblings are proven, or run with logs that seem whole and
 * reach as far as its own is seen to be committed: one of them then has each committed entry. It is
 * marked as lacking until it is proven, so that neither does the same.
 */
public final class Rebuild {
  private static final String WAITING = "waiting for a sibling's store";
  private static final String COPYING = "rebuilding from";
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONGEST_RETRY_NANOS = SECONDS.toNanos(2);
  private static final long OFFER_PATIENCE_NANOS = SECONDS.toNanos(3);
  private static final long LEAST_PATIENCE_NANOS = SECONDS.toNanos(10);
  private static final long MOST_PATIENCE_NANOS = HOURS.toNanos(1);

  private final Scope scope;
  private final DurableStore store;
  private final NodeState state;
  private final Need need;
  private final Runnable finished;
  private final Alarm retry;

  /** Read here because the worker changes the state at the end. Null if the term is unknown. */
  private final @Nullable Envelope report;

  /** The siblings whose last word was that they are intact, though their stores fall short. */
  private final Map<Integer, Slice.Intact> intact = new TreeMap<>();

  private Transfer transfer;

  /** Since a donor last took a request. */
  private int refusals;

  /** For a donor that has offered its store. It grows to fit the link, however slow. */
  private long patienceNanos = LEAST_PATIENCE_NANOS;

  public Rebuild(Scope scope, NodeState state, Need need, Runnable finished) {
    this.scope = scope;
    this.state = state;
    this.need = need;
    this.finished = finished;
    store = scope.storage().store();
    retry = new Alarm(scope, this::timeOut);
    Report holding = need.holding().toBuilder().setOrigin(state.origin()).build();
    report =
        state.isKnown()
            ? Envelope.newBuilder().setTerm(state.term()).setReport(holding).build()
            : null;
    transfer = new Transfer(need.firstDonor(), need.terms());
  }

  public void start() {
    transfer.request();
  }

  /** Whether a donor is sending. */
  public boolean hasDonor() {
    return transfer.next > 0;
  }

  /** Whether the siblings have declined again and again. */
  public boolean isRefused() {
    return refusals > 2;
  }

  /** Whether a node's state, as an operator sees it, is one that {@link #describe} gives. */
  public static boolean isDescribedBy(String state) {
    return state.startsWith(WAITING) || state.startsWith(COPYING);
  }

  public String describe() {
    if (!hasDonor()) {
      return WAITING + ", because " + need.reason();
    }
    return String.format(
        Locale.ROOT,
        "%s node %d: %.0f of about %.0f MB",
        COPYING,
        transfer.donor,
        transfer.receivedBytes / 1e6,
        Math.max(transfer.receivedBytes, transfer.estimatedBytes) / 1e6);
  }

  public void receive(int peer, Envelope message) {
    if (report != null && message.hasProbe()) {
      Envelope.Builder answer = report.toBuilder();
      answer.getReportBuilder().setNonce(message.getProbe().getNonce()).setRebuilding(true);
      scope.send(peer, answer);
    } else if (report != null && message.getAppend().getHeartbeat()) {
      scope.send(peer, report.toBuilder().setRebuilding(Rebuilding.getDefaultInstance()));
    } else if (message.hasSliceRequest()) {
      Slice.Builder refusal = Donor.answer(message.getSliceRequest()).setDeclined(true);
      scope.send(peer, Envelope.newBuilder().setSlice(refusal));
    } else if (message.hasSlice()) {
      transfer.onSlice(message.getSlice());
    }
  }

  private void timeOut() {
    long patience = hasDonor() ? patienceNanos : OFFER_PATIENCE_NANOS;
    if (transfer.declined) {
      changeDonor();
    } else if (transfer.isWaiting() && scope.nanos() - transfer.heardNanos > patience) {
      if (hasDonor()) {
        patienceNanos = Math.min(MOST_PATIENCE_NANOS, 2 * patienceNanos);
      }
      intact.remove(transfer.donor);
      changeDonor();
    }
    transfer.request();
  }

  private boolean mayGiveUpLog() {
    if (intact.values().stream().filter(Slice.Intact::getProven).count() == 2) {
      return true;
    }
    // The first election needs every node's vote, so one that is in term 0 shows that there was
    // none.
    return (intact.size() == 2 || intact.values().stream().anyMatch(log -> log.getTerm() == 0))
        && intact.values().stream().anyMatch(need::isReachedBy);
  }

  private void changeDonor() {
    if (!need.hasLog() || !mayGiveUpLog()) {
      transfer = new Transfer(scope.third(transfer.donor), need.terms());
      return;
    }
    Map.Entry<Integer, Slice.Intact> best =
        intact.entrySet().stream()
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparingInt(Slice.Intact::getEra)
                        .thenComparingLong(Slice.Intact::getSettledIndex)))
            .orElseThrow();
    SliceRequest terms =
        SliceRequest.newBuilder()
            .setMinEra(best.getValue().getEra())
            .setMinIndex(best.getValue().getSettledIndex())
            .build();
    transfer = new Transfer(best.getKey(), terms);
    intact.clear();
  }

  /** One attempt, with one donor. One slice is fetched while the one before it is written. */
  private final class Transfer {
    final int donor;
    final SliceRequest terms;
    final long id = scope.random().nextLong();
    final DumpLoader loader = new DumpLoader(store);
    long heardNanos = scope.nanos();
    long askedNanos = heardNanos;
    long asked;
    int attempt;
    long next;
    long receivedBytes;
    long estimatedBytes;
    int loading;
    boolean declined;

    Transfer(int donor, SliceRequest terms) {
      this.donor = donor;
      this.terms = terms;
    }

    /** For the donor, rather than for this node's disk. */
    boolean isWaiting() {
      return asked == next;
    }

    /** Goes on while this node's disk is busy too, so that the donor keeps its view. */
    void request() {
      SliceRequest.Builder request =
          terms.toBuilder().setTransfer(id).setNumber(asked).setAttempt(attempt);
      scope.send(donor, Envelope.newBuilder().setSliceRequest(request));
      // Ever more rarely, since even the answers to repeats could fill a thin link.
      retry.after(Math.clamp((scope.nanos() - askedNanos) / 2, RETRY_NANOS, LONGEST_RETRY_NANOS));
    }

    void onSlice(Slice slice) {
      if (slice.getTransfer() != id || slice.getNumber() != next) {
        return;
      }
      long waitedNanos = scope.nanos() - heardNanos;
      heardNanos = scope.nanos();
      refusals = slice.getDeclined() ? refusals + 1 : 0;
      if (slice.getDeclined()) {
        declined = true;
        intact.compute(donor, (_, _) -> slice.hasIntact() ? slice.getIntact() : null);
      } else if (slice.hasSentAttempt()) {
        // Messages keep their order, so the data was lost.
        attempt = Math.max(attempt, slice.getSentAttempt() + 1);
      } else if (!slice.getPending()) {
        patienceNanos = Math.clamp(4 * waitedNanos, patienceNanos, MOST_PATIENCE_NANOS);
        take(slice);
      }
    }

    private void take(Slice slice) {
      estimatedBytes = slice.getEstimatedTotalBytes();
      if (next++ == 0) {
        requestNext();
        return;
      }
      boolean first = receivedBytes == 0;
      ByteString data = slice.getData();
      receivedBytes += data.size();
      AtomicBoolean complete = new AtomicBoolean();
      loading++;
      scope.inBackground(() -> complete.set(load(first, data)), () -> loaded(complete.get()));
      // An empty slice is past the end, so the dump is complete once the others are loaded.
      if (loading == 1 && !data.isEmpty()) {
        requestNext();
      }
    }

    private void requestNext() {
      heardNanos = scope.nanos();
      askedNanos = heardNanos;
      asked = next;
      attempt = 0;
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
      store.awaitRoom();
      loader.load(data);
      if (loader.isComplete()) {
        install(loader.head(), terms.hasOrigin());
      }
      return loader.isComplete();
    }
  }

  /**
   * @param continued the store was given as one that this node's log continues
   */
  private void install(DumpBlock.Head head, boolean continued) {
    boolean sameEra = head.getEra() == state.era();
    if (!sameEra || (need.hasLog() && !continued)) {
      state.setLacking(true);
    }
    if (!continued) {
      LogFiles.emptyUnreadable(scope.storage().disk());
    }
    try (LogFiles files = new LogFiles(scope.storage().disk())) {
      files.scan();
      // A log that can continue the new store may hold entries that this node acknowledged.
      if (!sameEra || !files.reaches(head.getSettledIndex())) {
        files.erase();
      }
    }
    state.setEra(head.getEra(), continued ? state.origin() : head.getOrigin());
    state.save();
    SettledMark.write(
        store, new Position(head.getSettledIndex(), head.getSettledTerm()), head.getFormat());
    store.flush();
  }
}
