package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.lattice.domain.ledger.BlankingSwap;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.OwnScrubs;
import org.lattice.domain.ledger.Purge;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.RecordsProto.ScrubNumber;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.StoreFiles;

/**
 * Takes what has been dropped off one copy's disk, whenever the root begins a scrub: its rows, the
 * store's files that had them, the index's, and the log's. After a restart or a rebuild, it does
 * again whatever its store does not show as done.
 */
final class Scrubber {
  private static final long LOOK_NANOS = SECOND;
  private static final long FIRST_RETRY_NANOS = 10 * SECOND;
  private static final long LONGEST_RETRY_NANOS = 3600 * SECOND;

  // Whatever a scrub takes beyond this and its store's size at this pace was a stall.
  private static final long LEAST_NANOS = 2 * SECOND;
  private static final long SLOWEST_BYTES_A_SECOND = 10 << 20;

  private final ErasureParts parts;
  private final Loop loop;
  private final Ledger ledger;
  private final BackgroundWork background;
  private final Alarm look;

  /** The last scrub that the store and the index have had, and the log's end when that began. */
  private long cleaned;

  private long cleanedIndex;

  /**
   * The same for the one whose log is being deleted. Later scrubs must not keep moving that aim.
   */
  private long finishing;

  private long finishingIndex;
  private long done;
  private boolean cleaning;
  private long cleaningNanos;
  private String obstacle = "";

  /** What went wrong in the last try at the store, if anything. */
  private String fault = "";

  private int faults;
  private long retryNanos;

  Scrubber(ErasureParts parts) {
    this.parts = parts;
    this.loop = parts.loop();
    this.ledger = parts.ledger();
    this.background = new BackgroundWork(loop);
    this.look = new Alarm(loop, this::look);
    this.retryNanos = loop.nanos();
  }

  /** The domain's scrubs may have changed. */
  void wake() {
    look.within(0);
  }

  ScrubNumber.Builder progress() {
    String why = cleaning ? "it is rewriting its store and index" : obstacle;
    return ScrubNumber.newBuilder()
        .setNumber(done)
        .setObstacle(fault.isEmpty() ? why : fault + ", and will try again; see its log")
        .setCleaningNanos(cleaningNanos);
  }

  /** How long the store and the index took last time. */
  long cleaningNanos() {
    return cleaningNanos;
  }

  private void look() {
    ScrubRow scrubs = ledger.erasures().scrubs();
    // A root that has gone back gives out numbers again.
    done = Math.max(OwnScrubs.had(ledger), done > scrubs.getBegun() ? 0 : done);
    cleaned = Math.max(done, cleaned > scrubs.getBegun() ? 0 : cleaned);
    if (finishing <= done || finishing > cleaned) {
      finishing = cleaned;
      finishingIndex = cleanedIndex;
    }
    if (done >= scrubs.getBegun()) {
      return;
    }
    look.after(LOOK_NANOS);
    if (!cleaning
        && cleaned < scrubs.getBegun()
        && !ledger.isShedding()
        && loop.nanos() - retryNanos >= 0) {
      clean(scrubs);
    }
    if (finishing > done) {
      finish(finishing);
    }
  }

  private void clean(ScrubRow scrubs) {
    long index = ledger.appliedIndex();
    long startNanos = loop.nanos();
    cleaning = true;
    fault = "";
    AtomicLong bytes = new AtomicLong();
    Runnable ended =
        () -> {
          if (!fault.isEmpty()) {
            giveUp();
            return;
          }
          cleaning = false;
          faults = 0;
          cleaned = scrubs.getBegun();
          cleanedIndex = index;
          long mostNanos = LEAST_NANOS + bytes.get() / SLOWEST_BYTES_A_SECOND * SECOND;
          cleaningNanos = Math.min(loop.nanos() - startNanos, mostNanos);
          wake();
        };
    Purge purge = new Purge(ledger.store(), OwnScrubs.had(ledger));
    aside(
        () -> bytes.set(files().room().storeBytes()),
        () -> blankAfter("", () -> purge(purge, () -> parts.scrubIndex().accept(ended))),
        this::purgeFailed);
  }

  private void purgeFailed() {
    fault = "it has failed to go through its store";
    giveUp();
  }

  private void giveUp() {
    cleaning = false;
    retryNanos = loop.nanos() + Nanos.backoff(FIRST_RETRY_NANOS, faults++, LONGEST_RETRY_NANOS);
  }

  /**
   * Makes the histories blank that have erased messages, in order of id. One that fails keeps the
   * scrub from ending, but not the others' text from going.
   */
  private void blankAfter(String conversation, Runnable then) {
    List<String> next =
        Stream.of(Keys.BLANKING_JOB, Keys.OWED_JOB)
            .flatMap(table -> ledger.erasures().after(table, conversation, 1).stream())
            .sorted()
            .toList();
    if (next.isEmpty()) {
      then.run();
      return;
    }
    String id = next.getFirst();
    Runnable failed =
        () -> {
          fault = "it has failed to rewrite " + id;
          blankAfter(id, then);
        };
    onLoop(
        () -> {
          BlankingSwap swap = BlankingSwap.of(ledger, id);
          if (swap == null) {
            blankAfter(id, then);
          } else {
            new Rewriting(swap, whole -> blankAfter(whole ? id : conversation, then), failed)
                .read();
          }
          return false;
        },
        failed);
  }

  /** One history, which it reads aside and replaces on the loop, by turns. */
  private final class Rewriting {
    private final BlankingSwap swap;
    private final Consumer<Boolean> ended;
    private final Runnable failed;

    /** {@code ended} is told false if the conversation must be begun again. */
    Rewriting(BlankingSwap swap, Consumer<Boolean> ended, Runnable failed) {
      this.swap = swap;
      this.ended = ended;
      this.failed = failed;
    }

    void read() {
      AtomicBoolean more = new AtomicBoolean();
      aside(
          () -> more.set(swap.read()),
          () -> {
            if (more.get()) {
              read();
            } else {
              onLoop(this::replace, failed);
            }
          },
          failed);
    }

    private boolean replace() {
      if (!swap.isCurrent()) {
        ended.accept(false);
      } else if (swap.isHeldUp()) {
        loop.schedule(LOOK_NANOS / 10, () -> onLoop(this::replace, failed));
      } else if (swap.step()) {
        return true;
      } else if (swap.isDone()) {
        ended.accept(true);
      } else {
        read();
      }
      return false;
    }
  }

  private void purge(Purge purge, Runnable then) {
    if (purge.isDone()) {
      ledger.shrinkStore();
      awaitStore(then);
      return;
    }
    Store.Batch deletions = new Store.Batch();
    aside(
        () -> purge.step(deletions),
        () ->
            onLoop(
                () -> {
                  purge.stripHashes(deletions);
                  ledger.store().write(deletions);
                  purge(purge, then);
                  return false;
                },
                this::purgeFailed),
        this::purgeFailed);
  }

  private void awaitStore(Runnable then) {
    if (ledger.isStoreBloated()) {
      loop.schedule(LOOK_NANOS / 10, () -> awaitStore(then));
    } else {
      then.run();
    }
  }

  private void finish(long number) {
    if (!parts.environment().log().forgetThrough(finishingIndex)) {
      obstacle = "its log goes once the shard's other copies have all of it";
      if (ledger.appliedIndex() == ledger.cache().settledIndex()) {
        parts.leadership().send(Stored.write(List.of())); // The next file needs an entry.
      }
      return;
    }
    AtomicReference<String> found = new AtomicReference<>("");
    aside(
        () -> found.set(oldFiles()),
        () -> {
          obstacle = found.get();
          if (obstacle.isEmpty()) {
            done = number;
            OwnScrubs.note(ledger, done);
          }
        },
        () -> obstacle = "it cannot list its files");
  }

  /** Blocks. */
  private String oldFiles() {
    List<String> old = files().oldData();
    if (!old.isEmpty()) {
      return "it has old data in " + String.join(", ", old);
    }
    return files().keepsReplacedFiles() ? "a backup is still reading its old tables" : "";
  }

  private StoreFiles files() {
    return parts.environment().store().files();
  }

  private void onLoop(BooleanSupplier step, Runnable failed) {
    background.add(
        step,
        () -> {
          failed.run();
          return false;
        });
  }

  private void aside(Runnable job, Runnable then, Runnable failed) {
    parts
        .aside()
        .submit(
            job,
            then,
            failure -> {
              // The log hears of a failed store from the store itself, and opens it again.
              if (!(failure instanceof StorageException)) {
                loop.survive(failure);
              }
              failed.run();
            });
  }
}
