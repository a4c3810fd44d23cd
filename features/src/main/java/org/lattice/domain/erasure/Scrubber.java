package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.lattice.domain.ledger.BlankingSwap;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Purge;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.RecordsProto.ScrubNumber;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;

/**
 * Takes what has been dropped off one copy's disk, whenever the root begins a scrub: its rows, the
 * store's files that had them, the index's, and the log's. It remembers nothing across a restart or
 * a rebuild, and does an unfinished scrub again.
 */
final class Scrubber {
  private static final long LOOK_NANOS = SECOND;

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

  Scrubber(ErasureParts parts) {
    this.parts = parts;
    this.loop = parts.loop();
    this.ledger = parts.ledger();
    this.background = new BackgroundWork(loop);
    this.look = new Alarm(loop, this::look);
  }

  /** The domain's scrubs may have changed. */
  void wake() {
    look.within(0);
  }

  ScrubNumber progress() {
    String why = cleaning ? "it is rewriting its store and index" : obstacle;
    return ScrubNumber.newBuilder()
        .setNumber(done)
        .setObstacle(why)
        .setCleaningNanos(cleaningNanos)
        .build();
  }

  /** How long the store and the index took last time. */
  long cleaningNanos() {
    return cleaningNanos;
  }

  private void look() {
    ScrubRow scrubs = ledger.erasures().scrubs();
    // A root that has gone back gives out numbers again.
    done = Math.max(scrubs.getFinished(), done > scrubs.getBegun() ? 0 : done);
    cleaned = Math.max(done, cleaned > scrubs.getBegun() ? 0 : cleaned);
    if (finishing <= done || finishing > cleaned) {
      finishing = cleaned;
      finishingIndex = cleanedIndex;
    }
    if (done >= scrubs.getBegun()) {
      return;
    }
    look.after(LOOK_NANOS);
    if (!cleaning && cleaned < scrubs.getBegun() && !ledger.isShedding()) {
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
    Runnable ended =
        () -> {
          cleaning = false;
          cleaned = scrubs.getBegun();
          cleanedIndex = index;
          cleaningNanos = loop.nanos() - startNanos;
          wake();
        };
    Purge purge = new Purge(ledger.store(), scrubs.getFinished());
    blankAfter("", () -> purge(purge, () -> parts.scrubIndex().accept(ended)));
  }

  /** Makes the histories blank that have erased messages, in order of id. */
  private void blankAfter(String conversation, Runnable then) {
    List<String> next = ledger.erasures().after(Keys.BLANKING_JOB, conversation, 1);
    if (next.isEmpty()) {
      then.run();
    } else {
      String id = next.getFirst();
      read(
          requireNonNull(BlankingSwap.of(ledger, id)),
          whole -> blankAfter(whole ? id : conversation, then));
    }
  }

  private void read(BlankingSwap swap, Consumer<Boolean> ended) {
    AtomicBoolean more = new AtomicBoolean();
    aside(
        () -> more.set(swap.pass().step()),
        () -> {
          if (more.get()) {
            read(swap, ended);
          } else {
            background.add(() -> swap(swap, ended));
          }
        });
  }

  /** {@code ended} is told false if the conversation must be begun again. */
  private boolean swap(BlankingSwap swap, Consumer<Boolean> ended) {
    if (!swap.isCurrent()) {
      ended.accept(false);
    } else if (swap.isHeldUp()) {
      loop.schedule(LOOK_NANOS / 10, () -> background.add(() -> swap(swap, ended)));
    } else if (swap.step()) {
      return true;
    } else {
      ended.accept(true);
    }
    return false;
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
            background.add(
                () -> {
                  purge.stripHashes(deletions);
                  ledger.store().write(deletions);
                  purge(purge, then);
                  return false;
                }));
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
    List<String> old = new ArrayList<>();
    aside(
        () -> old.addAll(parts.environment().store().files().oldData()),
        () -> {
          obstacle = old.isEmpty() ? "" : "it has old data in " + String.join(", ", old);
          done = old.isEmpty() ? number : done;
        });
  }

  private void aside(Runnable job, Runnable then) {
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
            });
  }
}
