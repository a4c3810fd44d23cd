package org.lattice.platform;

import java.util.function.Consumer;

/**
 * A store as its owner, the replicated log, sees it. It starts closed. Once a call has failed with
 * a {@link StorageException}, every read and write does, until the store is opened again.
 *
 * <p>Opening, closing and erasing block, and must not overlap reads and writes. Flushes and views
 * may overlap anything.
 */
public interface DurableStore extends Store {
  void open();

  /** Does nothing if the store is closed. */
  void close();

  /** Closes the store and deletes all of it, damaged or not. */
  void erase();

  /** Blocks until every batch written before the call would survive a power loss. */
  void flush();

  /** Whether so much awaits the disk that writers should pause. A write does not wait by itself. */
  boolean isBackedUp();

  /** For a writer that may block. */
  default void awaitRoom() {
    if (isBackedUp()) {
      flush();
    }
  }

  /** The rows as they are now, whatever is written later. */
  View view();

  StoreFiles files();

  /** What it takes on the disk. */
  long tableBytes();

  /** The listener hears the first failure after each opening, on the thread that met it. */
  void onFailure(Consumer<StorageException> listener);

  /** A frozen state of the store. It fails once the store has been closed. */
  interface View extends AutoCloseable {
    /** Visits the rows from {@code from} to the end, in order. */
    void scan(byte[] from, Visitor visitor);

    @Override
    void close();
  }
}
