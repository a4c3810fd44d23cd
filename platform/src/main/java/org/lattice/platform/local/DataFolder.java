package org.lattice.platform.local;

import static java.lang.Thread.MIN_PRIORITY;
import static java.lang.Thread.NORM_PRIORITY;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.lattice.platform.Storage;
import org.lattice.platform.Worker;
import org.rocksdb.RocksDB;

/** A node's data: {@code log/}, {@code store/} and a lock that keeps other processes out. */
public final class DataFolder implements AutoCloseable {
  /** They mostly wait, and a disk does its best with many reads at once. */
  private static final int READERS = 16;

  private final Path index;
  private final Closeable lock;
  private final MachineMemory memory;
  private final ThreadWorker urgent;
  private final ThreadWorker background;
  private final ThreadWorker encoder;
  private final ThreadWorker readers;
  private final RocksStore store;
  private final Storage storage;

  private DataFolder(Path folder, Closeable lock, MachineMemory memory, Executor loop) {
    this(folder, lock, memory, loop, () -> {}, () -> new ShardFolders(folder).setAside(0));
  }

  private DataFolder(
      Path folder,
      Closeable lock,
      MachineMemory memory,
      Executor loop,
      Runnable require,
      Runnable setAside) {
    this.index = folder.resolve("index");
    this.lock = lock;
    this.memory = memory;
    urgent = new ThreadWorker("log-writer", NORM_PRIORITY, loop);
    background = new ThreadWorker("storage", NORM_PRIORITY, loop);
    encoder = new ThreadWorker("encoder", MIN_PRIORITY, loop);
    readers = new ThreadWorker(ThreadWorker.threads("reader", READERS, NORM_PRIORITY), loop);
    store = new RocksStore(folder.resolve("store"));
    store.setReaders(readers);
    store.beforeOpening(
        () -> {
          require.run();
          memory.tie();
        });
    storage =
        new Storage(
            new FileDisk(folder.resolve("log"), require),
            new FileDisk(folder, require),
            store,
            memory.bytes(),
            urgent,
            background,
            setAside);
  }

  /**
   * Must be called before another thread first compresses anything. zstd-jni looks up each of its
   * functions in every loaded library, and RocksDB's has them too, built differently. Loaded in the
   * middle of that, it leaves a mixture that corrupts native memory.
   */
  public static void loadLibrary() {
    RocksDB.loadLibrary();
  }

  /**
   * Opens a folder for a node to run on, creating it if need be.
   *
   * @param loop takes tasks for the node's loop from any thread
   */
  public static DataFolder open(Path folder, Executor loop) throws IOException {
    FileChannel lock = lock(folder);
    return new DataFolder(folder, lock, MachineMemory.of(folder), loop);
  }

  /** The same, for a caller that only reads or prepares it, and has no loop. */
  public static DataFolder openOffline(Path folder) throws IOException {
    return new DataFolder(folder, lock(folder), MachineMemory.ofProcess(), Runnable::run);
  }

  /**
   * The same, but what is written to its memory is there when it is opened under its final name.
   */
  static DataFolder openUnfinished(Path folder) throws IOException {
    return new DataFolder(folder, lock(folder), MachineMemory.ofUnfinished(folder), Runnable::run);
  }

  /** One inside a folder that is locked. {@code require} throws unless it has been made. */
  static DataFolder openWithin(Path folder, Executor loop, Runnable require, Runnable setAside) {
    return new DataFolder(folder, () -> {}, MachineMemory.of(folder), loop, require, setAside);
  }

  static void make(Path folder) throws IOException {
    Files.createDirectories(folder.resolve("log"));
    Files.createDirectories(folder.resolve("store"));
    Folders.sync(folder);
  }

  private static FileChannel lock(Path folder) throws IOException {
    make(folder);
    FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException(folder + " is in use by another process");
    }
    return lock;
  }

  /** A folder for what is derived from the store, and may be deleted at any time. */
  public Path index() {
    return index;
  }

  public Storage storage() {
    return storage;
  }

  /** Blocks. Gives a folder that has no store this one's rows, as they are now. */
  void linkStoreInto(Path other) {
    store.checkpoint(other.resolve("store"));
  }

  /** Prepares what is to be stored, in the time that the loop leaves. */
  public Worker encoder() {
    return encoder;
  }

  /** Blocks. The loop must have stopped using the storage. */
  @Override
  public void close() throws IOException {
    urgent.close();
    background.close();
    encoder.close();
    readers.close();
    storage.store().close();
    memory.close();
    lock.close();
  }
}
