package org.lattice.platform.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.StorageException;
import org.lattice.platform.StoreFiles;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a {@link RocksStore}. Images and arrivals are folders inside the store's, which
 * RocksDB leaves alone, so whoever erases the store erases them too.
 */
final class RocksFiles implements StoreFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RocksFiles.class);
  private static final String ARRIVALS = "arrivals";
  private static final String IMAGE = "image-";

  /** Names the manifest. RocksDB takes a folder without it for new, and an empty one for damage. */
  private static final String CURRENT = "CURRENT";

  /** A table's end holds its properties, among them a random id of the process that wrote it. */
  private static final int TABLE_END_BYTES = 8 << 10;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** This process's open stores. They compact one at a time, which may double the largest. */
  private static final Map<Path, Long> SIZES = new ConcurrentHashMap<>();

  private static volatile long allBytes;

  private final RocksStore store;
  private final Path folder;
  private final FileDisk own;
  private final FileDisk arrivals;
  private final AtomicInteger images = new AtomicInteger();
  private volatile List<String> replaced = List.of();

  RocksFiles(RocksStore store, Path folder) {
    this.store = store;
    this.folder = folder;
    own = new FileDisk(folder);
    arrivals = new FileDisk(folder.resolve(ARRIVALS));
  }

  @Override
  public Room room() {
    long bytes = measure();
    long reserve = StoreFiles.reserveBytes(Collections.max(SIZES.values()));
    return new Room(bytes, Folders.freeBytes(folder).map(free -> free - reserve));
  }

  long measure() {
    long bytes = store.tableBytes();
    SIZES.put(folder, bytes);
    allBytes = SIZES.values().stream().mapToLong(Long::longValue).sum();
    return bytes;
  }

  /**
   * Of all this process's stores. The kernel has about as much memory for files as the heap takes.
   */
  static boolean outgrowMemory() {
    return allBytes > HEAP_BYTES;
  }

  @Override
  public Image image() {
    Path target = folder.resolve(IMAGE + images.incrementAndGet());
    store.checkpoint(target);
    return new Checkpoint(
        target,
        new FileDisk(target).list().stream().map(n -> describe(target.resolve(n), n)).toList());
  }

  @Override
  public List<String> oldData() {
    Stream<Path> images =
        own.list().stream().filter(name -> name.startsWith(IMAGE)).map(folder::resolve);
    return Stream.concat(images, ShardFolders.oldDataBeside(folder).stream())
        .map(Path::toString)
        .toList();
  }

  @Override
  public boolean keepsReplacedFiles() {
    return !Collections.disjoint(replaced, unused());
  }

  /** A manual compaction has ended. */
  void compacted() {
    replaced = unused();
  }

  /** That includes any which is still being written. */
  private List<String> unused() {
    List<String> all = own.list();
    Set<String> live = store.liveFiles();
    return all.stream()
        .filter(name -> (isTable(name) || name.startsWith("MANIFEST-")) && !live.contains(name))
        .toList();
  }

  void closed() {
    SIZES.remove(folder);
  }

  void dropImages() {
    deleteAll(name -> name.startsWith(IMAGE));
  }

  private static boolean isTable(String name) {
    return name.endsWith(".sst");
  }

  private static File describe(Path path, String name) {
    long bytes = path.toFile().length();
    int length = Math.toIntExact(isTable(name) ? Math.min(bytes, TABLE_END_BYTES) : bytes);
    Disk.File file = FileDisk.openToRead(path);
    try {
      ByteBuffer end = readExactly(file, name, bytes - length, length);
      return new File(name, bytes, Hashing.farmHashFingerprint64().hashBytes(end).asLong());
    } finally {
      file.close();
    }
  }

  private static ByteBuffer readExactly(Disk.File file, String name, long position, int length) {
    ByteBuffer bytes = file.read(position, length);
    if (bytes.remaining() < length) {
      throw StorageException.damaged(name + " is cut short", null);
    }
    return bytes;
  }

  @Override
  public void check(String name) {
    if (isTable(name) && own.list().contains(name)) {
      try {
        verify(folder.resolve(name));
      } catch (RocksDBException e) {
        // A compaction may have just deleted it.
        if (own.list().contains(name)) {
          throw store.fail(e);
        }
      }
    }
  }

  private static void verify(Path table) throws RocksDBException {
    // The stores' cache would answer for a damaged table from a sound copy of it.
    try (RocksOptions options = new RocksOptions();
        LRUCache own = new LRUCache(1 << 20, 0);
        Options apart = options.database(own);
        SstFileReader reader = new SstFileReader(apart)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    }
  }

  @Override
  public Disk arrivals() {
    return arrivals;
  }

  private Path arrival(String name) {
    return folder.resolve(ARRIVALS).resolve(name);
  }

  @Override
  public void vacate(List<File> wanted) {
    store.close();
    try {
      Files.createDirectories(folder.resolve(ARRIVALS));
      markUnfinished();
      for (File file : wanted) {
        Path held = folder.resolve(file.name());
        if (isTable(file.name()) && held.toFile().length() == file.bytes()) {
          Files.move(held, arrival(file.partName()), ATOMIC_MOVE);
        }
      }
    } catch (IOException e) {
      throw FileDisk.failure("empty", folder, e);
    }
    deleteAll(name -> !name.equals(ARRIVALS) && !name.equals(CURRENT));
    own.delete(CURRENT);
  }

  private void markUnfinished() {
    Disk.File current = own.open(CURRENT);
    try {
      current.truncate(0);
      current.sync();
    } finally {
      current.close();
    }
  }

  @Override
  public boolean accept(File file) {
    Path part = arrival(file.partName());
    if (!isSound(part, file)) {
      arrivals.delete(file.partName());
      return false;
    }
    try {
      Files.move(part, arrival(file.wholeName()), ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      throw FileDisk.failure("rename", part, e);
    }
  }

  private static boolean isSound(Path part, File file) {
    try {
      if (!describe(part, file.name()).equals(file)) {
        return false;
      }
      if (isTable(file.name())) {
        verify(part);
      }
      return true;
    } catch (RocksDBException | StorageException e) {
      LOG.warn("Discarding the copy of {}: {}", file.name(), e.getMessage());
      return false;
    }
  }

  @Override
  public void assemble(List<File> files) {
    markUnfinished();
    moveIn(files.stream().filter(file -> !file.name().equals(CURRENT)).toList());
    moveIn(files.stream().filter(file -> file.name().equals(CURRENT)).toList());
    deleteAll(ARRIVALS::equals);
  }

  private void moveIn(List<File> files) {
    try {
      for (File file : files) {
        Files.move(arrival(file.wholeName()), folder.resolve(file.name()), ATOMIC_MOVE);
      }
      Folders.sync(folder);
    } catch (IOException e) {
      throw FileDisk.failure("fill", folder, e);
    }
  }

  void deleteAll(Predicate<String> unwanted) {
    List<String> names = own.list().stream().filter(unwanted).toList();
    try {
      for (String name : names) {
        MoreFiles.deleteRecursively(folder.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      if (!names.isEmpty()) {
        Folders.sync(folder);
      }
    } catch (IOException e) {
      throw FileDisk.failure("erase", folder, e);
    }
  }

  private final class Checkpoint implements Image {
    private final Path path;
    private final List<File> files;

    /** The last that was read. The kernel reads ahead only in a file that stays open. */
    private final Map<File, Disk.File> open = new HashMap<>();

    Checkpoint(Path path, List<File> files) {
      this.path = path;
      this.files = files;
    }

    @Override
    public List<File> files() {
      return files;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      try (Options options = new Options().setMaxOpenFiles(32).setSkipStatsUpdateOnDbOpen(true);
          RocksDB rocks = RocksDB.openReadOnly(options, path.toString())) {
        return rocks.get(key);
      } catch (RocksDBException e) {
        throw store.fail(e);
      }
    }

    @Override
    public ByteBuffer read(File file, long position, int length) {
      if (!open.containsKey(file)) {
        closeFile();
      }
      Disk.File opened =
          open.computeIfAbsent(file, _ -> FileDisk.openToRead(path.resolve(file.name())));
      return readExactly(opened, file.name(), position, length);
    }

    private void closeFile() {
      open.values().forEach(Disk.File::close);
      open.clear();
    }

    @Override
    public void close() {
      closeFile();
      deleteAll(path::endsWith);
    }
  }
}
