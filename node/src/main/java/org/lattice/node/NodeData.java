package org.lattice.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.lattice.domain.members.MapFiles;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.StorageException;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.local.FileDisk;
import org.lattice.platform.local.Folders;
import org.lattice.platform.local.ShardFolders;
import org.lattice.replication.log.EarlierLogs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data folder, which says whose it is so that it is never run as another node's. */
public final class NodeData {
  private static final Logger LOG = LoggerFactory.getLogger(NodeData.class);

  /**
   * What a {@link DataFolder} holds. A store without its log is an old disk, but a log without its
   * store is damage, so the log leaves first and comes last.
   */
  private static final List<String> PARTS = List.of("log", ShardFolders.NAME, "store");

  private static final String ASIDE = ShardFolders.SET_ASIDE;
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private NodeData() {}

  /** Locks the folder, and claims it if it is new. */
  public static DataFolder open(NodeConfig config, Executor loop) throws IOException {
    Path folder = config.paths().data();
    DataFolder data = DataFolder.open(prepare(config), loop);
    try {
      if (config.nodes().size() == 1 && OwnerFile.hasFirstFormat(folder) && hadSiblings(data)) {
        throw new IOException(
            folder + " holds the data of one of three nodes, but the configuration lists one");
      }
      OwnerFile.claim(folder, config);
    } catch (IOException e) {
      data.close();
      throw e;
    }
    return data;
  }

  /** As {@link #open}, for a node, which outwaits a full disk now as it would later. */
  static DataFolder openOnceWritable(NodeConfig config, Executor loop, Runnable pause)
      throws IOException {
    for (boolean first = true; ; first = false) {
      try {
        return open(config, loop);
      } catch (Secrets.UnwrittenException e) {
        if (first) {
          LOG.warn("{}. Trying again until it can be", e.getMessage());
        }
        pause.run();
      }
    }
  }

  private static boolean hadSiblings(DataFolder data) throws IOException {
    try {
      return EarlierLogs.hadSiblings(data.storage().disk());
    } catch (StorageException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Locks a stopped node's folder, unless it is another node's. */
  static DataFolder lock(NodeConfig config) throws IOException {
    return DataFolder.openOffline(prepare(config));
  }

  /** A new folder is readable only by its owner, since it will hold users' text. */
  private static Path prepare(NodeConfig config) throws IOException {
    Path folder = config.paths().data();
    OwnerFile.refuseAnothers(folder, config);
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PRIVATE);
      Folders.sync(folder.toAbsolutePath().resolveSibling(""));
    }
    return folder;
  }

  /**
   * Empties a stopped node without deleting anything. Returns where its data went, if it had any.
   */
  public static Optional<Path> setAside(NodeConfig config) throws IOException {
    try (DataFolder _ = lock(config)) {
      finishMovingAside(config.paths().data());
      return moveAside(config.paths().data());
    }
  }

  /** The map by which a node last went, if its domain had split or grown. */
  public static Optional<ShardMap> lastMap(NodeConfig config) {
    Path folder = config.paths().data();
    return Optional.ofNullable(
        Files.isDirectory(folder) ? new MapFiles(new FileDisk(folder)).read() : null);
  }

  /** Whether a node has any data, even set aside, by which to know what its domain was. */
  public static boolean hasPast(NodeConfig config) throws IOException {
    Path folder = config.paths().data();
    try (DataFolder _ = lock(config)) {
      return holdsData(folder) || !setAsideFolders(folder).isEmpty();
    }
  }

  /** Oldest first. */
  static List<Path> setAsideFolders(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(ASIDE))
          .sorted()
          .toList();
    }
  }

  /** Sets a folder's data aside and moves another's in. The caller holds the first one's lock. */
  static Optional<Path> replace(Path folder, Path replacement) throws IOException {
    Optional<Path> aside = moveAside(folder);
    if (Files.exists(replacement.resolve(ShardFolders.NAME))) {
      Folders.sync(replacement.resolve(ShardFolders.NAME));
    }
    move(PARTS.reversed(), replacement, folder);
    Folders.sync(folder);
    return aside;
  }

  /** Joins a store to its log, if a command ended between setting the one aside and the other. */
  static void finishMovingAside(Path folder) throws IOException {
    for (Path aside : setAsideFolders(folder).reversed()) {
      if (Files.exists(aside.resolve("log"))
          && !Files.exists(aside.resolve("store"))
          && isEmpty(folder.resolve("log"))) {
        move(PARTS.subList(1, PARTS.size()), folder, aside);
        Files.createDirectory(folder.resolve("store"));
        Folders.sync(aside);
        Folders.sync(folder);
        return;
      }
    }
  }

  private static Optional<Path> moveAside(Path folder) throws IOException {
    for (String map : MapFiles.NAMES) {
      Files.deleteIfExists(folder.resolve(map));
    }
    if (!holdsData(folder)) {
      Files.deleteIfExists(folder.resolve(OwnerFile.NAME));
      return Optional.empty();
    }
    String time = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replace(":", "");
    Path aside =
        Files.createDirectory(
            folder.resolve(ASIDE + time), PosixFilePermissions.asFileAttribute(PRIVATE));
    move(PARTS, folder, aside);
    move(List.of(OwnerFile.NAME), folder, aside);
    Folders.sync(aside);
    Folders.sync(folder);
    return Optional.of(aside);
  }

  /** Where data that lay within a node's folder is, once that has been set aside. */
  static Path whereNow(Path data, Path folder, Optional<Path> aside) {
    boolean moved = data.equals(folder) || data.startsWith(folder.resolve(ShardFolders.NAME));
    return moved ? aside.orElse(folder).resolve(folder.relativize(data)) : data;
  }

  private static void move(List<String> parts, Path from, Path to) throws IOException {
    for (String part : parts) {
      if (Files.exists(from.resolve(part))) {
        Files.move(from.resolve(part), to.resolve(part), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  static boolean holdsData(Path folder) throws IOException {
    return !isEmpty(folder.resolve("log"))
        || !isEmpty(folder.resolve("store"))
        || Files.exists(folder.resolve(ShardFolders.NAME));
  }

  private static boolean isEmpty(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }
}
