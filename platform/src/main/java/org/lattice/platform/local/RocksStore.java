package org.lattice.platform.local;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.DurableStore;
import org.lattice.platform.StorageException;
import org.lattice.platform.StoreFiles;
import org.lattice.platform.Worker;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** A store in RocksDB, which checksums every block. */
final class RocksStore implements DurableStore {
  /** RocksDB has one code for all I/O errors. Only its words tell a read from a write. */
  private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading) ");

  /** Asking RocksDB takes its lock, so that is done once for so many bytes written. */
  private static final long CHECK_BYTES = 1 << 20;

  private static final byte[] NO_KEY = {-1, -1};

  private final Path folder;
  private final RocksFiles files;
  private final ManualCompaction compaction = new ManualCompaction();
  private final AtomicLong uncheckedBytes = new AtomicLong();
  private final AtomicLong unweighedBytes = new AtomicLong();

  /** Closing frees native memory, so it waits for every call in progress. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  private final Set<RocksView> views = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable StorageException> failure = new AtomicReference<>();
  private volatile Consumer<StorageException> listener = _ -> {};
  private @Nullable Database database;
  private @Nullable Worker readers;
  private Runnable beforeOpening = () -> {};

  private record Database(RocksDB rocks, RocksOptions options) {}

  private interface Call<T extends @Nullable Object> {
    T on(Database database) throws RocksDBException;
  }

  RocksStore(Path folder) {
    this.folder = folder;
    files = new RocksFiles(this, folder);
  }

  @Override
  public void open() {
    beforeOpening.run();
    files.dropImages();
    Manifest.checkTypes(folder);
    RocksOptions options = new RocksOptions();
    lifetime.writeLock().lock();
    try {
      database = new Database(RocksDB.open(options.database, folder.toString()), options);
      failure.set(null);
      files.measure();
    } catch (RocksDBException e) {
      options.close();
      throw translate(e);
    } finally {
      lifetime.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    compaction.cancel();
    lifetime.writeLock().lock();
    try {
      if (database != null) {
        views.forEach(RocksView::close);
        database.rocks.close();
        database.options.close();
        database = null;
        files.closed();
      }
    } finally {
      lifetime.writeLock().unlock();
    }
  }

  @Override
  public void erase() {
    close();
    files.deleteAll(_ -> true);
  }

  @Override
  public StoreFiles files() {
    return files;
  }

  @Override
  public void compact(Batch afterwards) {
    // A view that is open now would keep the deleted rows in the new tables.
    compaction.begin(
        CompletableFuture.allOf(
            views.stream().map(view -> view.closed).toArray(CompletableFuture<?>[]::new)),
        options ->
            call(
                db -> {
                  if (!options.canceled()) {
                    ManualCompaction.run(db.rocks, options);
                  }
                  if (!options.canceled()) {
                    // The manifest has each table's first and last key until the next change.
                    write(new Batch().delete(NO_KEY));
                    flush();
                    // That has it look for the tables of cancelled compactions too.
                    db.rocks.disableFileDeletions();
                    db.rocks.enableFileDeletions();
                    files.compacted();
                    write(afterwards);
                  }
                  return true;
                }));
  }

  @Override
  public long tableBytes() {
    return call(db -> db.rocks.getLongProperty("rocksdb.live-sst-files-size"));
  }

  /** The names of the files that it needs. */
  Set<String> liveFiles() {
    return call(
        db ->
            db.rocks.getLiveFiles(false).files.stream()
                .map(name -> name.substring(name.lastIndexOf('/') + 1))
                .collect(toSet()));
  }

  void beforeOpening(Runnable task) {
    beforeOpening = task;
  }

  void setReaders(Worker readers) {
    this.readers = readers;
  }

  @Override
  public @Nullable Worker readers() {
    return RocksFiles.outgrowMemory() ? readers : null;
  }

  @Override
  public void onFailure(Consumer<StorageException> listener) {
    this.listener = listener;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>call(db -> db.rocks.get(key));
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    walk(from, to, rows -> visitor.visit(rows.key(), rows.value()));
  }

  @Override
  public void scanSizes(byte[] from, byte[] to, SizeVisitor visitor) {
    byte[] start = new byte[1]; // RocksDB copies what fits, and returns the whole size.
    walk(from, to, rows -> visitor.visit(rows.key(), rows.value(start)));
  }

  private void walk(byte[] from, byte[] to, Predicate<RocksIterator> visitor) {
    call(
        db -> {
          // The bound keeps RocksDB from walking through deleted rows beyond the range.
          try (Slice end = new Slice(to);
              ReadOptions options = new ReadOptions().setIterateUpperBound(end)) {
            return visit(db, options, from, visitor);
          }
        });
  }

  private static boolean visit(
      Database db, ReadOptions options, byte[] from, Predicate<RocksIterator> visitor)
      throws RocksDBException {
    try (RocksIterator rows = db.rocks.newIterator(options)) {
      for (rows.seek(from); rows.isValid(); rows.next()) {
        if (!visitor.test(rows)) {
          return false;
        }
      }
      rows.status();
      return true;
    }
  }

  @Override
  public void write(Batch batch) {
    call(
        db -> {
          try (WriteBatch changes = new WriteBatch()) {
            for (int i = 0; i < batch.size(); i++) {
              byte[] value = batch.value(i);
              if (value == null) {
                changes.delete(batch.key(i));
              } else {
                changes.put(batch.key(i), value);
              }
            }
            db.rocks.write(db.options.write, changes);
            uncheckedBytes.addAndGet(changes.getDataSize());
            if (unweighedBytes.addAndGet(changes.getDataSize()) >= CHECK_BYTES) {
              unweighedBytes.set(0);
              if (RocksOptions.isOverShare(
                  db.rocks.getLongProperty("rocksdb.cur-size-active-mem-table"))) {
                db.rocks.flush(db.options.early);
              }
            }
          }
          return true;
        });
  }

  @Override
  public void flush() {
    call(
        db -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            db.rocks.flush(options);
          }
          return true;
        });
  }

  /** Flushes, and makes a store in a new folder from hard links to this one's tables. */
  void checkpoint(Path target) {
    call(
        db -> {
          try (Checkpoint checkpoint = Checkpoint.create(db.rocks)) {
            checkpoint.createCheckpoint(target.toString());
          }
          return true;
        });
  }

  @Override
  public boolean isBackedUp() {
    if (uncheckedBytes.get() < CHECK_BYTES) {
      return false;
    }
    long full = call(db -> db.rocks.getLongProperty("rocksdb.num-immutable-mem-table"));
    if (full < RocksOptions.BACKED_UP_BUFFERS) {
      uncheckedBytes.set(0);
    }
    return full >= RocksOptions.BACKED_UP_BUFFERS;
  }

  @Override
  public View view() {
    return call(
        db -> {
          RocksView view = new RocksView(db);
          views.add(view);
          return view;
        });
  }

  private <T extends @Nullable Object> T call(Call<T> call) {
    lifetime.readLock().lock();
    try {
      StorageException earlier = failure.get();
      if (earlier != null) {
        throw earlier;
      }
      if (database == null) {
        throw StorageException.unavailable("the store is closed", null);
      }
      return call.on(database);
    } catch (RocksDBException e) {
      throw fail(e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  StorageException fail(RocksDBException cause) {
    StorageException translated = translate(cause);
    if (failure.compareAndSet(null, translated)) {
      listener.accept(translated);
    }
    return translated;
  }

  private StorageException translate(RocksDBException e) {
    String message = "the store in " + folder + ": " + e.getMessage();
    if (FAILED_READ.matcher(message).find()) {
      return StorageException.unreadable(message, e);
    }
    Status status = e.getStatus();
    // RocksDB reports a missing file as a plain I/O error.
    boolean damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("No such file");
    return damaged
        ? StorageException.damaged(message, e)
        : StorageException.unavailable(message, e);
  }

  private final class RocksView implements View {
    private final RocksDB rocks;
    private final Snapshot snapshot;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final ReadOptions options;

    /** Kept between scans, since each seek would read any huge row that lies ahead once more. */
    private final RocksIterator rows;

    /** Where a scan would begin that goes on from the iterator's row. */
    private byte @Nullable [] sequel;

    RocksView(Database db) {
      rocks = db.rocks;
      snapshot = rocks.getSnapshot();
      options = RocksOptions.bulkRead().setSnapshot(snapshot);
      rows = rocks.newIterator(options);
    }

    @Override
    public void scan(byte[] from, Visitor visitor) {
      call(
          db -> {
            synchronized (this) {
              if (!views.contains(this)) {
                throw StorageException.unavailable("the view of the store is closed", null);
              }
              return visitFrom(from, visitor);
            }
          });
    }

    private boolean visitFrom(byte[] from, Visitor visitor) throws RocksDBException {
      if (Arrays.equals(from, sequel)) {
        rows.next();
      } else {
        rows.seek(from);
      }
      sequel = null;
      for (; rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (!visitor.visit(key, rows.value())) {
          sequel = Arrays.copyOf(key, key.length + 1);
          return false;
        }
      }
      rows.status();
      return true;
    }

    @Override
    public void close() {
      lifetime.readLock().lock();
      try {
        synchronized (this) {
          if (views.remove(this)) {
            rows.close();
            options.close();
            rocks.releaseSnapshot(snapshot);
            closed.complete(null);
          }
        }
      } finally {
        lifetime.readLock().unlock();
      }
    }
  }
}
