package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Save;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Tally;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;

/**
 * Stores documents now and then, so that a load need not replay a whole history. A keystroke passes
 * five loops and must not wait for an encoding on any, so a frozen copy is encoded aside.
 */
final class DocumentSaver {
  private static final long GAP_NANOS = 20 * SECOND;
  private static final int RUSH_VERSIONS = 2048;
  private static final int LEAST_WORK = 1 << 20;
  private static final String NODE = "";

  private final ScopedLoop loop;
  private final Worker aside;
  private final long mostBulk;

  /** For all of the node's shards together. */
  private final long mostWaitingWeight;

  private final Commons.Stake stake;
  private final Tally heavySaves;
  private final BiConsumer<ConversationCopy, Store.Batch> write;

  /** Their documents could not be encoded, so a load plays the history since the last that was. */
  private final Set<String> unsavable = new HashSet<>();

  private long waitingWeight;

  /** {@code write} stores a copy's changes in one batch with what is given. */
  DocumentSaver(
      ScopedLoop loop,
      Worker aside,
      Settings settings,
      BiConsumer<ConversationCopy, Store.Batch> write) {
    this.loop = loop;
    this.aside = aside;
    this.mostBulk = settings.budget().shownBulkBytes();
    this.mostWaitingWeight = settings.cacheBytes() / 8;
    this.stake = settings.commons().join("saves", mostWaitingWeight, loop);
    this.heavySaves = new Tally(loop, settings.commons(), "heavy saves", 1);
    this.write = write;
  }

  /** Varies, so that a conversation's nodes do not all work at once. */
  long nextDueNanos() {
    return loop.nanos() + GAP_NANOS - loop.random().nextLong(GAP_NANOS / 4);
  }

  /** The copy's changes have just been written. {@code busy} if they filled a block. */
  void flushed(ConversationCopy copy, boolean busy) {
    // Without a full block, a rush has ended, and no later write may come to store its document.
    boolean afterRush = !busy && copy.version - copy.storedDocumentVersion >= RUSH_VERSIONS;
    if (afterRush || loop.nanos() - copy.documentDueNanos >= 0) {
      keep(copy, busy);
    }
  }

  /**
   * Starts to store the copy's document, if that saves enough work at the next load. Returns false
   * if that must wait, because the node is storing another heavy one.
   */
  boolean keep(ConversationCopy copy, boolean busy) {
    Conversation document = copy.document;
    return document == null
        || copy.saving
        || !isWorthStoring(document, copy)
        || save(copy, document, busy);
  }

  /** As {@link #keep}. A check would never end if each unloading undid its progress. */
  boolean keepBeforeUnloading(ConversationCopy copy) {
    Conversation document = copy.document;
    boolean checking =
        document != null
            && document.version() < copy.version
            && document.version() > copy.storedDocumentVersion;
    return (document != null && checking && !copy.saving)
        ? save(copy, document, false)
        : keep(copy, false);
  }

  /**
   * On the loop, which it stops for as long as that takes. Not one that no node could hold twice.
   */
  void keepNow(ConversationCopy copy) {
    Conversation document = copy.document;
    if (document != null
        && document.version() > copy.storedDocumentVersion
        && document.fitsIn(Long.MAX_VALUE)) {
      new Job(copy, document, true).runHere();
    }
  }

  private boolean save(ConversationCopy copy, Conversation document, boolean busy) {
    if (!document.fitsIn(mostBulk) || unsavable.contains(copy.id())) {
      return true;
    }
    boolean heavy = document.weight() > Math.max(mostWaitingWeight, Loads.LARGE_BYTES);
    if (heavy && !heavySaves.take(NODE)) {
      return false;
    }
    Runnable ended = heavy ? () -> heavySaves.release(NODE) : () -> {};
    if (!loop.attempt(() -> start(copy, document, busy, ended))) {
      ended.run();
      unsavable.add(copy.id());
    }
    return true;
  }

  private void start(ConversationCopy copy, Conversation document, boolean busy, Runnable ended) {
    Job job = new Job(copy, document, !busy);
    // A copy cannot leave memory until it is saved, so the loop must not outrun the worker.
    if (waitingWeight + stake.heldElsewhere() > mostWaitingWeight) {
      job.runHere();
      ended.run();
      return;
    }
    long weight = document.weight();
    countWaiting(weight);
    copy.saving = true;
    Runnable encoded =
        () -> {
          countWaiting(-weight);
          copy.saving = false;
          ended.run();
        };
    aside.submit(
        job::encode,
        loop.guard(
            () -> {
              encoded.run();
              job.store();
            }),
        failure -> {
          encoded.run();
          unsavable.add(copy.id());
          loop.survive(failure);
        });
  }

  private void countWaiting(long change) {
    waitingWeight += change;
    stake.holds(waitingWeight);
  }

  /**
   * Replaying an entry costs about as much as storing 4 KiB of document, and a paste or a long
   * format far more.
   */
  private static boolean isWorthStoring(Conversation document, ConversationCopy copy) {
    long versions = document.version() - copy.storedDocumentVersion;
    long work = document.work() - copy.storedDocumentWork;
    return versions >= Math.max(64, document.weight() / 4096)
        || work >= Math.max(LEAST_WORK, document.weight() / 8);
  }

  private final class Job {
    private final ConversationCopy copy;
    private final Conversation document;
    private final long version;
    private final long work;
    private final byte @Nullable [] checkpoint;
    private final Save save;
    private final Store.Batch batch = new Store.Batch();

    Job(ConversationCopy copy, Conversation document, boolean forReaders) {
      this.copy = copy;
      this.document = document;
      this.version = document.version();
      this.work = document.work();
      this.checkpoint =
          Checkpoints.isDue(document, copy.storedDocumentVersion)
              ? Checkpoints.key(document)
              : null;
      this.save = document.startSave(forReaders);
    }

    void runHere() {
      encode();
      store();
    }

    void encode() {
      byte[] saved = save.encodeToArray();
      batch.put(Keys.DOCUMENT.of(copy.id()), saved);
      if (checkpoint != null) {
        batch.put(checkpoint, saved);
      }
    }

    @SuppressWarnings("ReferenceEquality") // A copy drops its document when its history is cut.
    void store() {
      if (copy.document == document) {
        save.finish();
        copy.storedDocumentVersion = version;
        copy.storedDocumentWork = work;
        copy.documentDueNanos = nextDueNanos();
        write.accept(copy, batch);
      }
    }
  }
}
