package org.lattice.platform.local;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.StorageException;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Has all of a store's tables written anew. RocksDB does that by itself only once the store has
 * about tripled, so the rows that a split gave away could keep their space for years.
 */
final class ManualCompaction {
  /**
   * One at a time. RocksDB cannot cancel one that waits for the {@link CompactionThread}, so its
   * store could not be closed until another's had ended.
   */
  private static final Executor TURNS =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("compact").daemon().factory());

  private @Nullable CompactRangeOptions running;

  /** Cancels the last at once, and takes its turn when it is {@code due}. */
  synchronized void begin(CompletableFuture<Void> due, Consumer<CompactRangeOptions> work) {
    cancel();
    CompactRangeOptions options = new CompactRangeOptions();
    options.setCanceled(false).setExclusiveManualCompaction(false).setAllowWriteStall(true);
    // A table of the last level can hold a row together with its deletion.
    options.setBottommostLevelCompaction(
        CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    running = options;
    var _ = due.thenRun(() -> TURNS.execute(() -> takeTurn(work, options)));
  }

  private void takeTurn(Consumer<CompactRangeOptions> work, CompactRangeOptions options) {
    try {
      work.accept(options);
    } catch (StorageException _) {
      // The store has been closed, or has told its listener.
    } finally {
      end(options);
    }
  }

  synchronized void cancel() {
    if (running != null) {
      running.setCanceled(true);
    }
  }

  /** Blocks. */
  static void run(RocksDB rocks, CompactRangeOptions options) throws RocksDBException {
    try {
      rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, options);
    } catch (RocksDBException e) {
      if (!options.canceled()) {
        throw e;
      }
    }
  }

  private synchronized void end(CompactRangeOptions options) {
    running = options.equals(running) ? null : running;
    options.close();
  }
}
