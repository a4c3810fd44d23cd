package org.lattice.replication.copy;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Alarm;
import org.lattice.platform.DurableStore;
import org.lattice.platform.StoreFiles;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Rebuilding;
import org.lattice.replication.proto.ReplicationProto.Report;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this node's store with a sibling's. The old one is given up only when a donor has made
 * an offer, and the new one takes effect last, so after a crash the node simply rebuilds again.
 * Files that have arrived are kept, so it stays with its donor if it can. Meanwhile the node takes
 * no part in consensus, except to report its term.
 *
 * <p>If the donor has moved far on during a copy, what is new is copied too, in ever shorter
 * rounds.
 *
 * <p>A node whose files failed asks for a store that its own log continues. It settles for less,
 * and gives up that log, only if both siblings are proven, or run with logs that seem whole and
 * reach as far as its own is seen to be committed: one of them then has each committed entry. It is
 * marked as lacking until it is proven, so that neither does the same.
 */
public final class Rebuild {
  /** Copying so many bytes of files takes as long as applying one of log. */
  public static final int FILE_BYTES_PER_LOG_BYTE = 16;

  /** Less log than this is quicker to apply than another round is to begin. */
  private static final int LOG_SLICES_PER_ROUND = 16;

  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);
  private static final String WAITING = "waiting for a sibling's store";
  private static final String COPYING = "rebuilding from";
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONGEST_RETRY_NANOS = SECONDS.toNanos(2);
  private static final long OFFER_PATIENCE_NANOS = SECONDS.toNanos(3);
  private static final long LEAST_PATIENCE_NANOS = SECONDS.toNanos(10);
  private static final long MOST_PATIENCE_NANOS = HOURS.toNanos(1);
  private static final long MOST_LOYALTY_NANOS = MINUTES.toNanos(10);

  /** A guess, for files that an earlier life copied. */
  private static final long NANOS_PER_FILE = MILLISECONDS.toNanos(500);

  private final Scope scope;
  private final Arrivals arrivals;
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

  /** What going to another donor would waste. A donor that fails is awaited as long again. */
  private long investedNanos;

  private long loyalUntilNanos;

  /** A whole copy, while its donor is asked for a newer one. */
  private @Nullable FileFetch whole;

  private long roundBytes;
  private boolean installing;

  public Rebuild(Scope scope, NodeState state, Arrivals arrivals, Need need, Runnable finished) {
    this.scope = scope;
    this.arrivals = arrivals;
    this.state = state;
    this.need = need;
    this.finished = finished;
    store = scope.storage().store();
    retry = new Alarm(scope, this::timeOut);
    Report holding =
        need.holding().toBuilder()
            .setOrigin(state.origin())
            .putAllEraNames(state.names().byEra())
            .build();
    report =
        state.isKnown()
            ? Envelope.newBuilder().setTerm(state.term()).setReport(holding).build()
            : null;
    transfer = new Transfer(need.firstDonor(), need.terms());
  }

  public void start() {
    List<Arrivals.Begun> found = new ArrayList<>();
    scope.inBackground(
        () -> arrivals.begun(scope.peers()).ifPresent(found::add),
        () -> {
          loyalUntilNanos = scope.nanos();
          for (Arrivals.Begun begun : found) {
            transfer = new Transfer(begun.donor(), need.terms());
            invest(begun.files() * NANOS_PER_FILE);
          }
          transfer.request();
        });
  }

  private void invest(long nanos) {
    investedNanos = Math.min(MOST_LOYALTY_NANOS, investedNanos + nanos);
    loyalUntilNanos = scope.nanos() + OFFER_PATIENCE_NANOS + investedNanos;
  }

  private @Nullable FileFetch fetch() {
    return whole != null ? whole : transfer.fetch;
  }

  /** Whether a donor is sending. */
  public boolean hasDonor() {
    return fetch() != null;
  }

  public int donor() {
    return transfer.donor;
  }

  public long doneBytes() {
    FileFetch fetch = fetch();
    return fetch == null ? 0 : fetch.doneBytes();
  }

  public long totalBytes() {
    FileFetch fetch = fetch();
    return fetch == null ? 0 : fetch.totalBytes();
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
        doneBytes() / 1e6,
        totalBytes() / 1e6);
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
    } else if (message.hasSlice() && !installing) {
      transfer.onSlice(message.getSlice());
    }
  }

  private void timeOut() {
    long patience = hasDonor() ? patienceNanos : OFFER_PATIENCE_NANOS;
    boolean silent = !transfer.declined && scope.nanos() - transfer.heardNanos > patience;
    if (!silent && !transfer.declined) {
      transfer.request();
    } else if (whole != null) {
      install(whole);
    } else {
      if (silent) {
        patienceNanos = Math.min(MOST_PATIENCE_NANOS, (hasDonor() ? 2 : 1) * patienceNanos);
        intact.remove(transfer.donor);
      }
      tryAgain();
      transfer.request();
    }
  }

  private void tryAgain() {
    if (transfer.fetch != null) {
      transfer.fetch.cancel();
      invest(transfer.heardNanos - transfer.begunNanos);
    } else if (transfer.declined && loyalUntilNanos - scope.nanos() > OFFER_PATIENCE_NANOS) {
      // One that has just started may decline, but not for long.
      loyalUntilNanos = scope.nanos() + OFFER_PATIENCE_NANOS;
    }
    if (loyalUntilNanos - scope.nanos() > 0) {
      transfer = new Transfer(transfer.donor, need.terms());
    } else {
      investedNanos = 0;
      changeDonor();
    }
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
      List<Integer> peers = scope.peers();
      int next = peers.get((peers.indexOf(transfer.donor) + 1) % peers.size());
      transfer = new Transfer(next, need.termsFor(intact.get(next)));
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

  /** One attempt, with one donor. */
  private final class Transfer implements FileFetch.Owner {
    final int donor;
    final SliceRequest terms;
    final long id = scope.random().nextLong();
    final long begunNanos = scope.nanos();
    long heardNanos = begunNanos;
    long dataNanos = begunNanos;
    boolean declined;
    @Nullable FileFetch fetch;

    Transfer(int donor, SliceRequest terms) {
      this.donor = donor;
      this.terms = terms;
    }

    /** Goes on while this node's disk is busy too, so that the donor keeps what it offered. */
    void request() {
      if (fetch == null) {
        send(terms.toBuilder().setTakesFiles(true));
      } else {
        fetch.repeat();
      }
    }

    @Override
    public void send(SliceRequest.Builder request) {
      scope.send(donor, Envelope.newBuilder().setSliceRequest(request.setTransfer(id)));
      // Ever more rarely, since even the answers to repeats could fill a thin link.
      retry.after(Math.clamp((scope.nanos() - dataNanos) / 2, RETRY_NANOS, LONGEST_RETRY_NANOS));
    }

    void onSlice(Slice slice) {
      boolean stale = fetch != null && slice.getNumber() == 0 && !slice.getPending();
      if (slice.getTransfer() != id || stale) {
        return;
      }
      long waitedNanos = scope.nanos() - heardNanos;
      heardNanos = scope.nanos();
      refusals = slice.getDeclined() ? refusals + (declined ? 0 : 1) : 0;
      if (slice.getDeclined()) {
        declined = true;
        intact.compute(donor, (_, _) -> slice.hasIntact() ? slice.getIntact() : null);
        return;
      }
      if (!slice.getPending()) {
        dataNanos = heardNanos;
        patienceNanos = Math.clamp(4 * waitedNanos, patienceNanos, MOST_PATIENCE_NANOS);
      }
      if (fetch != null) {
        fetch.onSlice(slice);
      } else if (slice.hasOffer()) {
        consider(new FileFetch(scope, arrivals, donor, slice.getOffer(), this));
      }
    }

    /** Each round is at most half of the last, so they end. */
    private void consider(FileFetch offered) {
      long bytes = whole == null ? offered.totalBytes() : offered.bytesBeyond(whole);
      if (whole != null
          && (bytes > roundBytes / 2 || bytes / FILE_BYTES_PER_LOG_BYTE > whole.logBytesSince())) {
        install(whole);
      } else {
        roundBytes = bytes;
        begin(offered);
      }
    }

    private void begin(FileFetch begun) {
      whole = null;
      fetch = begun;
      begun.start();
    }

    @Override
    public void onFetched(FileFetch fetched) {
      if (fetched.logBytesSince() / LOG_SLICES_PER_ROUND < fetched.offer().getSliceBytes()) {
        install(fetched);
      } else {
        whole = fetched;
        askAnew("");
      }
    }

    @Override
    public void onDamaged(StoreFiles.File file) {
      LOG.warn("Node {} has sent a damaged {}, and is asked to check its own", donor, file.name());
      askAnew(file.name());
    }

    private void askAnew(String suspect) {
      transfer = new Transfer(donor, terms.toBuilder().setSuspect(suspect).build());
      transfer.request();
    }
  }

  private void install(FileFetch fetched) {
    SliceRequest terms = transfer.terms;
    installing = true;
    retry.cancel();
    scope.inBackground(
        () -> {
          fitLogTo(fetched.offer().getHead(), terms);
          store.files().assemble(fetched.files());
        },
        () -> scope.end(finished));
  }

  private void fitLogTo(DumpBlock.Head head, SliceRequest terms) {
    // Whether the store was given as one that this node's log continues.
    boolean continued = terms.hasOrigin();
    int era = continued ? terms.getMinEra() : state.era();
    EraNames names = new EraNames(head.getEraNamesMap());
    boolean sameEra = head.getEra() == era && !names.differsFrom(state.names(), era);
    if (!sameEra || era < state.era() || (need.hasLog() && !continued)) {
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
    state.setNames(sameEra ? names.or(state.names()) : names);
    state.setEra(head.getEra(), continued ? state.origin() : head.getOrigin());
    state.save();
  }
}
