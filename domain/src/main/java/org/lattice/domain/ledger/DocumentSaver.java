package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Save;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;

/**
 * Stores documents now and then, so that a load need not replay a whole history. A keystroke passes
 * five loops and must not wait for an encoding on any, so a frozen copy is encoded aside.
 */
final class DocumentSaver {
  private static final long GAP_NANOS = 20 * SECOND;
  private static final int RUSH_VERSIONS = 2048;

  private final Scope loop;
  private final Worker aside;
  private final long mostWaitingWeight;
  private final BiConsumer<Book, Store.Batch> write;
  private long waitingWeight;

  /** {@code write} stores a book's changes in one batch with what is given. */
  DocumentSaver(
      Scope loop, Worker aside, long mostWaitingWeight, BiConsumer<Book, Store.Batch> write) {
    this.loop = loop;
    this.aside = aside;
    this.mostWaitingWeight = mostWaitingWeight;
    this.write = write;
  }

  /** Varies, so that a conversation's nodes do not all work at once. */
  long nextDueNanos() {
    return loop.nanos() + GAP_NANOS - loop.random().nextLong(GAP_NANOS / 4);
  }

  /** The book's changes have just been written. {@code busy} if they filled a block. */
  void flushed(Book book, boolean busy) {
    // Without a full block, a rush has ended, and no later write may come to store its document.
    boolean afterRush = !busy && book.version - book.storedDocumentVersion >= RUSH_VERSIONS;
    if (afterRush || loop.nanos() - book.documentDueNanos >= 0) {
      keep(book, busy);
    }
  }

  /** Starts to store the book's document, if that saves enough work at the next load. */
  void keep(Book book, boolean busy) {
    Conversation document = book.document;
    if (document != null && !book.saving && isWorthStoring(document, book)) {
      save(book, document, busy);
    }
  }

  /** A check may be under way, and would never end if each unloading undid its progress. */
  void keepBeforeUnloading(Book book) {
    Conversation document = book.document;
    boolean checking =
        document != null
            && document.version() < book.version
            && document.version() > book.storedDocumentVersion;
    if (document != null && checking && !book.saving) {
      save(book, document, false);
    } else {
      keep(book, false);
    }
  }

  /** On the loop, which it stops for as long as that takes. */
  void keepNow(Book book) {
    Conversation document = book.document;
    if (document != null && document.version() > book.storedDocumentVersion) {
      new Job(book, document, true).runHere();
    }
  }

  private void save(Book book, Conversation document, boolean busy) {
    Job job = new Job(book, document, !busy);
    // A book cannot leave memory until it is saved, so the loop must not outrun the worker.
    if (waitingWeight > mostWaitingWeight) {
      job.runHere();
      return;
    }
    long weight = document.weight();
    waitingWeight += weight;
    book.saving = true;
    aside.submit(
        job::encode,
        loop.guard(
            () -> {
              waitingWeight -= weight;
              book.saving = false;
              job.store();
            }),
        failure -> {
          throw failure;
        });
  }

  /** Replaying an entry costs about as much as storing 4 KiB of document, and a paste far more. */
  private static boolean isWorthStoring(Conversation document, Book book) {
    long versions = document.version() - book.storedDocumentVersion;
    long growth = document.weight() - book.storedDocumentWeight;
    return versions >= Math.max(64, document.weight() / 4096)
        || (versions > 0 && growth >= Math.max(Loads.LARGE_BYTES, document.weight() / 8));
  }

  private final class Job {
    private final Book book;
    private final Conversation document;
    private final long version;
    private final long weight;
    private final byte @Nullable [] checkpoint;
    private final Save save;
    private final Store.Batch batch = new Store.Batch();

    Job(Book book, Conversation document, boolean forReaders) {
      this.book = book;
      this.document = document;
      this.version = document.version();
      this.weight = document.weight();
      this.checkpoint =
          Checkpoints.isDue(document, book.storedDocumentVersion)
              ? Checkpoints.key(document)
              : null;
      this.save = document.startSave(forReaders);
    }

    void runHere() {
      encode();
      store();
    }

    void encode() {
      byte[] saved = save.encode().toByteArray();
      batch.put(Keys.DOCUMENT.of(book.id()), saved);
      if (checkpoint != null) {
        batch.put(checkpoint, saved);
      }
    }

    @SuppressWarnings("ReferenceEquality") // A book drops its document when its history is cut.
    void store() {
      if (book.document == document) {
        save.finish();
        book.storedDocumentVersion = version;
        book.storedDocumentWeight = weight;
        book.documentDueNanos = nextDueNanos();
        write.accept(book, batch);
      }
    }
  }
}
