package org.lattice.domain.inbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.setup.IndexMeans;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;

/**
 * Finds where an account's conversations stand, and which may hold some words, off the loop.
 * Nothing is kept for an account, so its first page costs what any other does. See
 * journal/one-index-for-inbox-and-search.md.
 */
public final class Places {
  private static final int CACHE_BYTES_PER_RECENT_BYTE = 8;
  private static final int CACHE_BYTES_PER_TEXT_BYTE = 16;
  private static final int LEAST_RECENT_BYTES = 4096;
  private static final int MOST_COUNTED = 2048;

  /** So few changes during a walk are not worth a second wait for a thread. */
  private static final int FEW = 16;

  private final Ledger ledger;
  private final PendingCalls calls;
  private final IndexMeans means;
  private final Indexer indexer;
  private final UnindexedTexts unindexed;

  /** No change that the store had when it was opened is later than this log index. */
  private long openedIndex = Long.MAX_VALUE;

  /** It opens the index in the loop's next turn. */
  public Places(Settings settings, Loop loop, Ledger ledger, PendingCalls calls, IndexMeans means) {
    this.ledger = ledger;
    this.calls = calls;
    this.means = means;
    long recentBytes =
        Math.max(LEAST_RECENT_BYTES, settings.cacheBytes() / CACHE_BYTES_PER_RECENT_BYTE);
    Commons.Stake stake = settings.commons().join("recent places", recentBytes, loop);
    this.indexer = new Indexer(loop, ledger, means, stake);
    this.unindexed =
        new UnindexedTexts(
            ledger, settings.cacheBytes() / CACHE_BYTES_PER_TEXT_BYTE, stake::shards);
    OldFilters.delete(loop, ledger.store());
  }

  public void close() {
    indexer.close();
  }

  /** Runs a task once the index's files have nothing of what the store no longer has. */
  public void scrub(Runnable done) {
    indexer.scrub(done);
  }

  /** How many places a batch may hold beyond those that are sought. */
  long mostSpare(String address) {
    Reach reach = Reach.of(ledger, address, false);
    if (indexer.ready() != null) {
      return indexer.recents().mostOf(reach);
    }
    int[] count = {reach.joined().size()};
    for (byte[] prefix : reach.prefixes()) {
      ledger.store().scan(prefix, Keys.end(prefix), (_, _) -> ++count[0] < MOST_COUNTED);
    }
    return count[0] < MOST_COUNTED ? count[0] : RowScan.PLACES;
  }

  /**
   * Whether the account, or the parent if there is one, is sure to have no place here. That is so
   * in most shards. A store that may keep the loop waiting is not asked.
   */
  boolean hasNone(String address, @Nullable String parent, Filter filter) {
    if (ledger.readAhead().isOn()) {
      return false;
    }
    Reach reach = Reach.of(ledger, address, filter.open());
    boolean[] none = {parent != null || reach.joined().isEmpty()};
    for (byte[] prefix : RowScan.prefixes(reach, parent)) {
      ledger.store().scan(prefix, Keys.end(prefix), (_, _) -> none[0] = false);
    }
    return none[0];
  }

  /** It shows every change that has been applied. The caller must have passed the log's barrier. */
  CompletableFuture<Found.Batch> find(Sought sought) {
    openedIndex = Math.min(openedIndex, ledger.appliedIndex());
    Reach reach = Reach.of(ledger, sought.address(), sought.filter().open());
    List<Place> recent = indexer.recents().of(reach, sought.isLate() ? sought.sinceIndex() : 0);
    boolean onlyRecent =
        sought.isLate()
            && sought.sinceIndex() >= Math.max(openedIndex, indexer.recents().forgottenIndex());
    if (onlyRecent && recent.size() <= (sought.parent() == null ? FEW : 0)) {
      return completedFuture(new Found(List.of(), List.of()).with(recent, sought, _ -> true));
    }
    CompletableFuture<Found.Batch> result = calls.start();
    Worker worker = worker(sought.words());
    PlaceIndex index = indexer.ready();
    Store store = ledger.store();
    Predicate<Place> sieve = unindexed.sieve(sought.words(), recent);
    Runnable scan =
        () -> {
          RowScan rows = new RowScan(store, sought, reach, recent, sieve);
          run(
              worker,
              () -> rows.step().map(batch -> batch.filtered(store, sought)),
              result,
              failure -> fail(result, failure));
        };
    if (index == null || sought.parent() != null) {
      scan.run();
    } else {
      AtomicInteger lacked = new AtomicInteger(recent.size());
      var _ = result.thenRun(() -> indexer.pace().lacked(lacked.get()));
      run(
          worker,
          () -> {
            Found found =
                index.find(sought, reach, Set.copyOf(Lists.transform(recent, Place::conversation)));
            lacked.addAndGet(found.unindexed().size());
            return Optional.of(found.with(recent, sought, sieve).filtered(store, sought));
          },
          result,
          failure -> {
            indexer.readingFailed(index, failure);
            scan.run();
          });
    }
    return result;
  }

  /** Searches have threads of their own, so that no inbox waits behind them. */
  Worker worker(List<String> words) {
    return words.isEmpty() ? means.listings() : means.searches();
  }

  /** Repeats the step until it gives a batch. */
  private static void run(
      Worker worker,
      Supplier<Optional<Found.Batch>> step,
      CompletableFuture<Found.Batch> result,
      Consumer<RuntimeException> failed) {
    if (result.isDone()) {
      return;
    }
    AtomicReference<Found.@Nullable Batch> batch = new AtomicReference<>();
    worker.submit(
        () -> step.get().ifPresent(batch::set),
        () ->
            Optional.ofNullable(batch.get())
                .ifPresentOrElse(result::complete, () -> run(worker, step, result, failed)),
        failed);
  }

  private static void fail(CompletableFuture<?> call, RuntimeException failure) {
    call.completeExceptionally(
        failure instanceof StorageException
            ? new UnavailableException("the node is repairing itself")
            : failure);
  }
}
