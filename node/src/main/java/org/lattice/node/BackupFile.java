package org.lattice.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.lattice.domain.admin.Restore;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.restore.OldDataSearch;
import org.lattice.domain.restore.Withdrawals;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.local.ShardFolders;
import org.lattice.replication.log.SettledMark;

/** A backup as a file: a line that names its domain, and then its shards' checksummed dumps. */
public final class BackupFile {
  /** Rises with the format of the store's rows, so that an earlier release refuses the file. */
  private static final int FORMAT = 3;

  /** That of a whole backup of one shard. */
  private static final int UNSPLIT_FORMAT = 2;

  private BackupFile() {}

  public static byte[] firstLine(String domain, boolean pieces) {
    return firstLine(pieces ? FORMAT : UNSPLIT_FORMAT, domain);
  }

  private static byte[] firstLine(int format, String domain) {
    return ("lattice backup " + format + " of " + domain + "\n").getBytes(US_ASCII);
  }

  /**
   * What a restore did with the old data.
   *
   * @param aside where the node's data went, if it had any
   * @param unreadable data that was set aside, and could not tell what access has ended since
   * @param upgraded the backup is of an earlier format, and that release cannot run on the result
   */
  public record Restored(Optional<Path> aside, List<Path> unreadable, boolean upgraded) {}

  /** {@code leftOut} has the conversations that are to take no later versions from old data. */
  public record Choices(boolean keepTokens, Set<String> leftOut) {}

  /**
   * Restores a stopped node. Its present data is touched only once the whole backup has been read
   * and checked, and is then set aside.
   */
  public static Restored restore(NodeConfig config, InputStream in, boolean keepTokens)
      throws IOException {
    return restore(config, List.of(in), new Choices(keepTokens, Set.of()), _ -> {});
  }

  /** The same, from a whole backup and those that hold the changes since. */
  public static Restored restore(
      NodeConfig config, List<InputStream> backups, Choices choices, BackupLoader.Guard guard)
      throws IOException {
    for (InputStream in : backups) {
      checkFirstLine(config, in);
    }
    ObjIntConsumer<Store> prepare =
        (store, shard) -> {
          Withdrawals.await(store);
          // The other shards take the root's accounts before they serve.
          if (!choices.keepTokens() && shard == ShardMap.ROOT) {
            Restore.endTokens(store);
          }
        };
    Path folder = config.paths().data();
    Path staged = folder.resolve("restoring");
    try (DataFolder own = NodeData.lock(config)) {
      delete(staged);
      NodeData.finishMovingAside(folder);
      List<Path> unreadable;
      boolean upgraded = false;
      SpoolFile spool = SpoolFile.fresh(folder);
      try (Closer open = Closer.create()) {
        Map<Integer, Storage> storages = new HashMap<>();
        BackupLoader.Storages empty =
            shard -> {
              DataFolder data = DataFolder.openOffline(new ShardFolders(staged).of(shard));
              open.register(data::close);
              storages.put(shard, data.storage());
              return data.storage();
            };
        var target = new BackupLoader.Target(config.domain(), config.nodes().size(), empty, guard);
        var search = new OldDataSearch(config.domain(), spool, choices.leftOut());
        for (BackupLoader.Loaded shard : BackupLoader.load(backups, target, prepare)) {
          DurableStore store = requireNonNull(storages.get(shard.shard())).store();
          store.open();
          upgraded |= SettledMark.format(store) < Stored.FORMAT;
          // The release before could not act on what is found, so it must not run on this.
          SettledMark.raiseFormat(store, Stored.FORMAT);
          search.add(shard, store);
          store.flush();
        }
        // First, so that a restore which is cut short leaves no node that would start without it.
        unreadable = WithdrawalsFile.write(config, own, search, spool);
      } catch (IOException e) {
        delete(staged);
        spool.delete();
        throw e;
      }
      Optional<Path> aside = NodeData.replace(folder, staged);
      OwnerFile.claim(folder, config);
      delete(staged);
      return new Restored(
          aside,
          unreadable.stream().map(old -> NodeData.whereNow(old, folder, aside)).toList(),
          upgraded);
    }
  }

  /** Reads and checks backups, as a restore would. */
  public static void verify(NodeConfig config, List<InputStream> backups) throws IOException {
    for (InputStream in : backups) {
      checkFirstLine(config, in);
    }
    BackupLoader.verify(backups, config.domain());
  }

  /** Reads and checks a backup. Returns what asks a node for the changes since. */
  public static String momentOf(NodeConfig config, InputStream in) throws IOException {
    checkFirstLine(config, in);
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(BackupLoader.momentOf(in).toByteArray());
  }

  private static void checkFirstLine(NodeConfig config, InputStream in) throws IOException {
    byte[] line = in.readNBytes(firstLine(FORMAT, config.domain()).length);
    if (IntStream.rangeClosed(1, FORMAT)
        .noneMatch(format -> Arrays.equals(line, firstLine(format, config.domain())))) {
      throw new IOException(
          "that is not a backup of " + config.domain() + ", or a later release took it");
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
