package org.lattice.platform.simulated;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.DurableStore;
import org.lattice.platform.StorageException;
import org.lattice.platform.StoreFiles;
import org.lattice.platform.Worker;

/** A store in memory that can crash, fill up and rot. */
public final class MemoryStore implements DurableStore {
  /** Taken for every row, so that nothing has to be counted. */
  public static final long BYTES_PER_ROW = 1000;

  /** Stands for a value whose checksum fails. */
  static final byte[] DAMAGED = new byte[0];

  /** Stands for a value in a sector that cannot be read. */
  private static final byte[] UNREADABLE = new byte[0];

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  private final MemoryFiles files = new MemoryFiles(this, rows);

  /** For each batch since the last flush, the values that it replaced. */
  private final List<Batch> undo = new ArrayList<>();

  private Consumer<StorageException> listener = _ -> {};
  private @Nullable StorageException failure;
  private @Nullable Worker readers;
  private BiConsumer<byte[], Boolean> watcher = (_, _) -> {};
  private boolean open;
  private int openings;
  private boolean full;
  private boolean readsFail;
  private boolean backedUp;

  /** An empty store that is ready for use without a log. */
  public static MemoryStore opened() {
    MemoryStore store = new MemoryStore();
    store.open();
    return store;
  }

  @Override
  public void open() {
    open = true;
    openings++;
    failure = null;
  }

  @Override
  public void close() {
    if (full || failure != null) {
      rollBackTo(0);
    }
    undo.clear();
    open = false;
  }

  @Override
  public void erase() {
    close();
    rows.clear();
    files.arrivals.list().forEach(files.arrivals::delete);
  }

  @Override
  public long tableBytes() {
    return rows.size() * BYTES_PER_ROW;
  }

  @Override
  public StoreFiles files() {
    return files;
  }

  @Override
  public void onFailure(Consumer<StorageException> listener) {
    this.listener = listener;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    checkUsable();
    byte[] value = rows.get(key);
    return value == null ? null : read(key, intact(value));
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    checkUsable();
    visit(
        rows,
        from,
        (key, value) ->
            Arrays.compareUnsigned(key, to) < 0 && visitor.visit(key, read(key, value)));
  }

  @Override
  public @Nullable Worker readers() {
    return readers;
  }

  void setReaders(@Nullable Worker readers) {
    this.readers = readers;
  }

  /** The watcher hears the key of each row that is used, and whether it was written. */
  public void watchRows(BiConsumer<byte[], Boolean> watcher) {
    this.watcher = watcher;
  }

  private byte[] read(byte[] key, byte[] value) {
    watcher.accept(key, false);
    return value;
  }

  /** Looks each row up afresh, so that the visitor may write. */
  private void visit(NavigableMap<byte[], byte[]> source, byte[] from, Visitor visitor) {
    var row = source.ceilingEntry(from);
    while (row != null && visitor.visit(row.getKey().clone(), intact(row.getValue()))) {
      row = source.higherEntry(row.getKey());
    }
  }

  @Override
  public void write(Batch batch) {
    checkWritable();
    Batch replaced = new Batch();
    for (int i = 0; i < batch.size(); i++) {
      byte[] key = batch.key(i).clone();
      byte[] value = batch.value(i);
      watcher.accept(key, true);
      byte[] old = value == null ? rows.remove(key) : rows.put(key, value.clone());
      if (old == null) {
        replaced.delete(key);
      } else {
        replaced.put(key, old);
      }
    }
    undo.add(replaced);
  }

  @Override
  public void flush() {
    checkWritable();
    undo.clear();
  }

  @Override
  public View view() {
    checkUsable();
    NavigableMap<byte[], byte[]> frozen = new TreeMap<>(rows);
    int opening = openings;
    return new View() {
      @Override
      public void scan(byte[] from, Visitor visitor) {
        checkUsable();
        if (opening != openings) {
          throw StorageException.unavailable("the view of the store is closed", null);
        }
        visit(frozen, from, visitor);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean isBackedUp() {
    return backedUp;
  }

  public void setBackedUp(boolean backedUp) {
    this.backedUp = backedUp;
  }

  public void setFull(boolean full) {
    this.full = full;
    files.arrivals.setFull(full);
  }

  /** What the disk is said to have beyond its reserve. */
  public void setSpareBytes(long spareBytes) {
    files.spareBytes = spareBytes;
  }

  /** While set, every read of a row fails, and nothing is lost. */
  public void setReadsFail(boolean readsFail) {
    this.readsFail = readsFail;
  }

  /**
   * The process died: some suffix of the unflushed batches is lost, often all of them. Files that
   * were arriving are torn, as by a power loss.
   */
  public void crash(RandomGenerator random) {
    rollBackTo(random.nextBoolean() ? 0 : random.nextInt(undo.size() + 1));
    undo.clear();
    open = false;
    listener = _ -> {};
    if (!files.arrivals.list().isEmpty()) {
      files.arrivals.losePower(random);
    }
  }

  /** Makes one row, if there is any, fail when it is next read. */
  public void damage(RandomGenerator random) {
    spoil(random, DAMAGED);
  }

  /** The same, with an error from the disk instead of a wrong checksum. */
  public void loseSector(RandomGenerator random) {
    spoil(random, UNREADABLE);
  }

  private void spoil(RandomGenerator random, byte[] mark) {
    if (!rows.isEmpty()) {
      rows.put(List.copyOf(rows.keySet()).get(random.nextInt(rows.size())), mark);
    }
  }

  /** Whether a damaged or unreadable row is still there, found or not. */
  public boolean isDamaged() {
    return rows.containsValue(DAMAGED) || rows.containsValue(UNREADABLE);
  }

  /** What a program would get by copying the files now: a closed store, as if it had crashed. */
  public MemoryStore copy(RandomGenerator random) {
    MemoryStore copy = new MemoryStore();
    copy.rows.putAll(rows);
    copy.undo.addAll(undo);
    copy.files.arrivals = files.arrivals.copy();
    copy.crash(random);
    return copy;
  }

  /** A closed store with the rows as they are now, all of them durable. */
  public MemoryStore checkpoint() {
    flush();
    MemoryStore copy = new MemoryStore();
    copy.rows.putAll(rows);
    return copy;
  }

  private void rollBackTo(int batchesKept) {
    while (undo.size() > batchesKept) {
      Batch replaced = undo.removeLast();
      for (int i = replaced.size() - 1; i >= 0; i--) {
        byte[] old = replaced.value(i);
        if (old == null) {
          rows.remove(replaced.key(i));
        } else {
          rows.put(replaced.key(i), old);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The marks differ from an empty value by identity alone.
  static boolean isSpoiled(byte[] value) {
    return value == DAMAGED || value == UNREADABLE;
  }

  byte[] intact(byte[] value) {
    checkReadable(value);
    if (isSpoiled(value)) {
      throw fail(StorageException.damaged("the store: block checksum mismatch", null));
    }
    return value.clone();
  }

  @SuppressWarnings("ReferenceEquality") // As above.
  void checkReadable(byte[] value) {
    if (value == UNREADABLE || readsFail) {
      throw fail(StorageException.unreadable("the store: Input/output error", null));
    }
  }

  private void checkUsable() {
    if (failure != null) {
      throw failure;
    }
    if (!open) {
      throw StorageException.unavailable("the store is closed", null);
    }
  }

  private void checkWritable() {
    checkUsable();
    if (full) {
      throw fail(StorageException.unavailable("the store: No space left on device", null));
    }
  }

  private StorageException fail(StorageException cause) {
    failure = cause;
    listener.accept(cause);
    return cause;
  }
}
