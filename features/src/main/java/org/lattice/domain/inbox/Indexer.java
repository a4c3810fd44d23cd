package org.lattice.domain.inbox;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.index.Grams;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.setup.IndexMeans;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.meter.Counter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link PlaceIndex} up with the store, one job at a time. The jobs read only the store.
 *
 * <p>An index is never trusted for what it was. Each opening compares it with every conversation's
 * row, and only then is it <i>ready</i>: right about all but the {@link Recents}. One that fails is
 * erased and made again.
 */
final class Indexer {
  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);
  private static final long GAP_NANOS = 5 * SECOND;
  private static final long COMMIT_NANOS = 60 * SECOND;
  private static final long LONGEST_RETRY_NANOS = 3600 * SECOND;
  private static final int CONVERSATIONS_PER_JOB = 4096;
  private static final int FEW_TEXTS = 32;
  private static final long FEW_TEXTS_GAP_NANOS = 30 * SECOND;
  private static final int WEIGHT_PER_JOB = 16 << 20;

  /** A job that gives way to live work takes about a tenth of a second. */
  private static final int WEIGHT_PER_SMALL_JOB = 512 << 10;

  private final Loop loop;
  private final Ledger ledger;
  private final Store store;
  private final IndexMeans means;
  private final Commons.Stake stake;
  private final Recents recents;
  private final Alarm alarm;
  private final IndexPace pace;
  private final Counter indexed;
  private final Counter failures;

  /** Only jobs touch it. */
  private @Nullable PlaceIndex opened;

  private @Nullable PlaceIndex ready;
  private boolean working;
  private boolean closed;
  private boolean mayHaveTextless;
  private boolean uncommitted;
  private long commitNanos;
  private long openNanos;
  private long fewWaitUntilNanos;
  private long retryNanos = SECOND;

  /** They wait for a scrub that has yet to begin. */
  private final List<Runnable> awaitingScrub = new ArrayList<>();

  private interface Job<T> {
    T run() throws IOException;
  }

  /** Of a job's {@code texts}, the first few were {@code due}. */
  private record Done(int due, int texts, boolean more) {}

  Indexer(Loop loop, Ledger ledger, IndexMeans means, Commons.Stake stake) {
    this.loop = loop;
    this.ledger = ledger;
    this.store = ledger.store();
    this.means = means;
    this.stake = stake;
    this.alarm = new Alarm(loop, this::next);
    this.recents = new Recents(loop, ledger.cache(), () -> alarm.within(GAP_NANOS));
    this.pace = new IndexPace(loop, new Load(loop));
    this.indexed = loop.meters().counter("indexed_texts", "Conversations whose text was indexed.");
    this.failures = loop.meters().counter("index_failures", "How often the search index failed.");
    this.openNanos = loop.nanos();
    this.fewWaitUntilNanos = openNanos;
    this.commitNanos = openNanos + COMMIT_NANOS;
    ledger.listen(recents);
    alarm.after(0);
  }

  Recents recents() {
    return recents;
  }

  IndexPace pace() {
    return pace;
  }

  @Nullable PlaceIndex ready() {
    return ready;
  }

  /** Runs a task once the files have nothing of what the store no longer has. */
  void scrub(Runnable done) {
    awaitingScrub.add(done);
    alarm.within(0);
  }

  private void scrub(PlaceIndex index, byte[] from, List<Runnable> served) {
    run(
        () -> Optional.ofNullable(index.reconcile(store, from)),
        rest -> {
          if (rest.isPresent()) {
            scrub(index, rest.get(), served);
            return;
          }
          run(
              index.lucene()::scrub,
              _ -> {
                mayHaveTextless = true;
                alarm.after(0);
                awaitingScrub.removeAll(served);
                served.forEach(Runnable::run);
              });
        });
  }

  void readingFailed(PlaceIndex index, RuntimeException failure) {
    if (index.equals(ready) && !(failure instanceof StorageException)) {
      erase(failure);
    }
  }

  /** The next indexer's jobs come after this one's, so it finds the files free. */
  void close() {
    closed = true;
    ready = null;
    means.writer().submit(this::closeFiles, () -> {}, _ -> {});
  }

  private void next() {
    PlaceIndex index = ready;
    if (index == null && !working && loop.nanos() - openNanos < 0) {
      recents.surplus(Integer.MAX_VALUE, true).forEach(recents::forget);
      alarm.after(Math.min(GAP_NANOS, openNanos - loop.nanos()));
    } else if (index == null && !working) {
      run(this::openFiles, files -> reconcile(files, Keys.CONVERSATION.of()));
    } else if (index != null && !working && !awaitingScrub.isEmpty()) {
      scrub(index, Keys.CONVERSATION.of(), List.copyOf(awaitingScrub));
    } else if (index != null && !working) {
      catchUp(index);
    }
  }

  private void reconcile(PlaceIndex index, byte[] from) {
    List<Place> surplus = surplus();
    run(
        () -> {
          putWithoutText(index, surplus);
          index.lucene().publish();
          return Optional.ofNullable(index.reconcile(store, from));
        },
        rest -> {
          surplus.forEach(recents::forget);
          if (rest.isPresent()) {
            reconcile(index, rest.get());
          } else {
            ready = index;
            mayHaveTextless = true;
            uncommitted = true;
            alarm.after(0);
          }
        });
  }

  private void catchUp(PlaceIndex index) {
    List<Place> surplus = surplus();
    boolean rested = pace.restNanos() == 0;
    List<Place> due = rested ? worthAJob() : List.of();
    long startNanos = loop.nanos();
    if (uncommitted && startNanos - commitNanos >= 0) {
      uncommitted = false;
      commitNanos = startNanos + COMMIT_NANOS;
      run(index.lucene()::commit, _ -> alarm.after(0));
    } else if (!surplus.isEmpty() || !due.isEmpty() || (rested && mayHaveTextless)) {
      int mostWeight =
          !rested || surplus.size() == CONVERSATIONS_PER_JOB
              ? 0
              : pace.givesWay() ? WEIGHT_PER_SMALL_JOB : WEIGHT_PER_JOB;
      run(
          () -> write(index, surplus, due, mostWeight),
          done -> {
            surplus.forEach(recents::forget);
            due.subList(0, done.due()).forEach(recents::forget);
            indexed.add(done.texts());
            uncommitted |= done.texts() > 0;
            mayHaveTextless = done.more() || !surplus.isEmpty();
            if (rested) {
              pace.workedSince(startNanos);
            }
            alarm.after(
                surplus.size() == CONVERSATIONS_PER_JOB
                    ? 0
                    : done.more() ? Math.min(GAP_NANOS, pace.restNanos()) : GAP_NANOS);
          });
    } else if (uncommitted || mayHaveTextless || !recents.isEmpty()) {
      alarm.after(GAP_NANOS);
    }
  }

  /** A job costs milliseconds however little it writes, and a search hardly misses a few texts. */
  private List<Place> worthAJob() {
    List<Place> due = recents.due(CONVERSATIONS_PER_JOB);
    if (due.isEmpty() || (due.size() < FEW_TEXTS && loop.nanos() - fewWaitUntilNanos < 0)) {
      return List.of();
    }
    fewWaitUntilNanos = loop.nanos() + FEW_TEXTS_GAP_NANOS;
    return due;
  }

  /** When memory is short, the index takes places before it has time for their texts. */
  private List<Place> surplus() {
    return recents.surplus(CONVERSATIONS_PER_JOB, stake.isExceededBy(recents.bytes()));
  }

  private Done write(PlaceIndex index, List<Place> surplus, List<Place> due, int mostWeight)
      throws IOException {
    putWithoutText(index, surplus);
    Set<String> waiting = new LinkedHashSet<>(Lists.transform(due, Place::conversation));
    waiting.addAll(index.textless(CONVERSATIONS_PER_JOB));
    long weight = 0;
    int texts = 0;
    for (var ids = waiting.iterator(); ids.hasNext() && weight < mostWeight; texts++) {
      weight += putWithText(index, StoredConversation.read(store, ids.next()));
    }
    index.lucene().publish();
    boolean more = weight >= mostWeight || texts >= CONVERSATIONS_PER_JOB;
    return new Done(Math.min(texts, due.size()), texts, more);
  }

  private void putWithoutText(PlaceIndex index, List<Place> places) throws IOException {
    for (Place place : places) {
      index.putWithoutText(StoredConversation.read(store, place.conversation()));
    }
  }

  /** Returns the document's weight. */
  private long putWithText(PlaceIndex index, StoredConversation stored) throws IOException {
    Conversation document =
        stored.locals().isEmpty() ? null : stored.uncheckedDocument(store, means.mostWeight());
    index.put(
        stored, document == null ? List.of(Grams.ofAnything()) : Grams.of(Search.texts(document)));
    return document == null ? 0 : document.weight();
  }

  private PlaceIndex openFiles() throws IOException {
    closeFiles();
    opened = new PlaceIndex(means.folder().open());
    return opened;
  }

  private void closeFiles() {
    if (opened != null) {
      opened.lucene().close();
      opened = null;
    }
  }

  private void erase(RuntimeException failure) {
    LOG.warn(
        "The search index of shard {} will be made again: {}", ledger.shard(), failure.toString());
    failures.add(1);
    startOver();
    means.writer().submit(this::closeFiles, () -> {}, _ -> {});
    means.erase();
  }

  private void startOver() {
    boolean lasted = loop.nanos() - openNanos > LONGEST_RETRY_NANOS;
    retryNanos = lasted ? SECOND : Math.min(LONGEST_RETRY_NANOS, 2 * retryNanos);
    openNanos = loop.nanos() + retryNanos;
    ready = null;
    alarm.after(0);
  }

  private <T> void run(Job<T> job, Consumer<T> then) {
    working = true;
    AtomicReference<T> result = new AtomicReference<>();
    means
        .writer()
        .submit(
            () -> result.set(unchecked(job)),
            () -> ended(() -> then.accept(requireNonNull(result.get()))),
            // The log hears of a failed store from the store itself.
            failure ->
                ended(
                    failure instanceof StorageException ? this::startOver : () -> erase(failure)));
  }

  private void ended(Runnable then) {
    working = false;
    if (!closed) {
      then.run();
    }
  }

  private static <T> T unchecked(Job<T> job) {
    try {
      return job.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
