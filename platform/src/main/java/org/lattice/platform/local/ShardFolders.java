package org.lattice.platform.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data of the shards other than the root: a {@link DataFolder} for each, in {@code shards/N} of
 * the root's. Calls block, and any thread may make them.
 */
public final class ShardFolders {
  public static final String NAME = "shards";

  /** How the name of a folder begins into which a command has moved a whole node's data. */
  public static final String SET_ASIDE = "set-aside-";

  private static final Logger LOG = LoggerFactory.getLogger(ShardFolders.class);
  private static final String LEFT_BEHIND = "left-behind";
  private static final Pattern ASIDE = Pattern.compile("shard-([0-9]{1,5})-.*");

  /** A restore keeps what it has taken from old data in a file, until that is logged. */
  private static final Pattern OLD = Pattern.compile(SET_ASIDE + "|salvage-");

  /** In this order, since a store without its log is only an old disk. */
  private static final List<String> PARTS = List.of("log", "store");

  private final Path root;
  private final Path folder;

  public ShardFolders(Path root) {
    this.root = root;
    this.folder = root.resolve(NAME);
  }

  /** That of shard 0 is the root's own. */
  public Path of(int shard) {
    return shard == 0 ? root : folder.resolve(Integer.toString(shard));
  }

  public Set<Integer> stored() throws IOException {
    if (!Files.isDirectory(folder)) {
      return Set.of();
    }
    try (var files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[1-9][0-9]{0,4}"))
          .map(Integer::valueOf)
          .collect(toSet());
    }
  }

  /** A folder with one shard's log and store. */
  public record Copy(int shard, Path folder) {}

  /** The root's and those that are {@link #stored}. */
  public List<Copy> copies() throws IOException {
    return Stream.concat(Stream.of(0), stored().stream())
        .map(shard -> new Copy(shard, of(shard)))
        .toList();
  }

  /** Those that were {@linkplain #setAside set aside}. */
  public List<Copy> leftBehind() throws IOException {
    Path all = root.resolve(LEFT_BEHIND);
    List<Copy> copies = new ArrayList<>();
    for (Path aside : Files.isDirectory(all) ? MoreFiles.listFiles(all) : List.<Path>of()) {
      Matcher name = ASIDE.matcher(aside.getFileName().toString());
      if (name.matches()) {
        copies.add(new Copy(Integer.parseInt(name.group(1)), aside));
      }
    }
    return copies;
  }

  /** All that has been set aside on this node. */
  public List<Path> oldData() throws IOException {
    return Stream.concat(
            MoreFiles.listFiles(root).stream()
                .filter(file -> OLD.matcher(file.getFileName().toString()).lookingAt()),
            leftBehind().stream().map(Copy::folder))
        .toList();
  }

  /** The same on the node that has this store. */
  static List<Path> oldDataBeside(Path store) {
    Path own = store.toAbsolutePath().resolveSibling("");
    Path root =
        own.resolveSibling("").endsWith(NAME) ? own.resolveSibling("").resolveSibling("") : own;
    try {
      return new ShardFolders(root).oldData();
    } catch (IOException e) {
      throw FileDisk.failure("list", root, e);
    }
  }

  /** Empties a closed shard's folder without deleting anything. */
  void setAside(int shard) {
    Path all = root.resolve(LEFT_BEHIND);
    try {
      Path aside = Files.createTempDirectory(Files.createDirectories(all), "shard-" + shard + "-");
      LOG.warn(
          "This node's copy of shard {} is of a history that the domain has left. Moving it to {}",
          shard,
          aside);
      Folders.sync(all);
      Folders.sync(root);
      for (String part : PARTS) {
        // Made first, so that a full disk does not leave the shard without one.
        Path empty = Files.createDirectory(aside.resolve("empty"));
        Files.move(of(shard).resolve(part), aside.resolve(part), ATOMIC_MOVE);
        Files.move(empty, of(shard).resolve(part), ATOMIC_MOVE);
        Folders.sync(aside);
        Folders.sync(of(shard));
      }
    } catch (IOException e) {
      throw FileDisk.failure("move data to", all, e);
    }
  }

  /** Deletes unfinished forks, and those that have neither a log nor a store. None may be open. */
  public void prune() throws IOException {
    if (Files.isDirectory(folder)) {
      MoreFiles.listFiles(folder).stream()
          .filter(file -> file.toString().endsWith(MachineMemory.UNFINISHED))
          .forEach(ShardFolders::discard);
    }
    for (int shard : stored()) {
      boolean empty = true;
      for (String part : PARTS) {
        Path files = of(shard).resolve(part);
        empty &= Files.notExists(files) || MoreFiles.listFiles(files).isEmpty();
      }
      if (empty) {
        delete(of(shard));
      }
    }
  }

  /**
   * It is made empty if it is missing. If the disk fails at that, it is the opening of its files
   * that fails, which its log reports and repeats. The root's folder must be locked.
   */
  public synchronized DataFolder open(int shard, Executor loop) {
    Path own = folder.resolve(Integer.toString(shard));
    Supplier<Path> made = Suppliers.memoize(() -> make(own));
    try {
      var _ = made.get();
    } catch (StorageException _) {
      // Opening its files tries again.
    }
    return DataFolder.openWithin(
        own,
        loop,
        () -> {
          var _ = made.get();
        },
        () -> setAside(shard));
  }

  private synchronized Path make(Path own) {
    try {
      DataFolder.make(own);
      syncNames();
      return own;
    } catch (IOException e) {
      throw FileDisk.failure("make", own, e);
    }
  }

  /**
   * Gives a shard that has no folder one whose store shares the parent's files, by hard links. It
   * appears under its name only once it is prepared. Returns whether it did.
   */
  public boolean fork(DataFolder parent, int child, Consumer<Storage> prepare) {
    Path target = folder.resolve(Integer.toString(child));
    Path staged = folder.resolve(child + MachineMemory.UNFINISHED);
    try {
      delete(staged);
      if (Files.exists(target)) {
        syncNames(); // The process may have ended just after naming it.
        return false;
      }
      Files.createDirectories(staged);
      parent.linkStoreInto(staged);
      try (DataFolder made = DataFolder.openUnfinished(staged)) {
        prepare.accept(made.storage());
      }
      return name(staged, target);
    } catch (IOException e) {
      throw StorageException.unavailable("cannot make " + target + ": " + e.getMessage(), e);
    } finally {
      discard(staged);
    }
  }

  /** Its links would keep the parent's files, and the fork may never be repeated. */
  private static void discard(Path staged) {
    try {
      delete(staged);
    } catch (IOException e) {
      LOG.warn("Cannot delete {} until the next start: {}", staged, e.getMessage());
    }
  }

  private synchronized boolean name(Path staged, Path target) throws IOException {
    if (Files.exists(target)) {
      return false;
    }
    Files.move(staged, target, ATOMIC_MOVE);
    syncNames();
    return true;
  }

  private void syncNames() throws IOException {
    Folders.sync(folder);
    Folders.sync(root);
  }

  private static void delete(Path staged) throws IOException {
    if (Files.exists(staged)) {
      MoreFiles.deleteRecursively(staged, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
