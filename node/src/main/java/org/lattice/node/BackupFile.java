package org.lattice.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.lattice.domain.admin.Restore;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.restore.WithdrawalSearch;
import org.lattice.domain.restore.Withdrawals;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.platform.local.DataFolder;
import org.lattice.replication.Backup;
import org.lattice.replication.log.SettledMark;

/** A backup as a file: a line that names its domain, and then the store's checksummed dump. */
public final class BackupFile {
  /** Rises with the format of the store's rows, so that an earlier release refuses the file. */
  private static final int FORMAT = 2;

  private BackupFile() {}

  public static Backup.Summary write(String domain, Backup backup, OutputStream out)
      throws IOException {
    out.write(firstLine(FORMAT, domain));
    return backup.writeTo(out);
  }

  /**
   * What a restore did with the old data.
   *
   * @param aside where the node's data went, if it had any
   * @param unreadable data that was set aside, and could not tell what access has ended since
   * @param upgraded the backup is of an earlier format, and that release cannot run on the result
   */
  public record Restored(Optional<Path> aside, List<Path> unreadable, boolean upgraded) {}

  /**
   * Restores a stopped node. Its present data is touched only once the whole backup has been read
   * and checked, and is then set aside.
   */
  public static Restored restore(NodeConfig config, InputStream in, boolean keepTokens)
      throws IOException {
    byte[] line = in.readNBytes(firstLine(FORMAT, config.domain()).length);
    if (IntStream.rangeClosed(1, FORMAT)
        .noneMatch(format -> Arrays.equals(line, firstLine(format, config.domain())))) {
      throw new IOException(
          "that is not a backup of " + config.domain() + ", or a later release took it");
    }
    AtomicLong epoch = new AtomicLong();
    Consumer<Store> prepare =
        store -> {
          epoch.set(WithdrawalSearch.epoch(store));
          Restore.prepare(store);
          Withdrawals.await(store);
        };
    Path folder = config.paths().data();
    Path staged = folder.resolve("restoring");
    try (DataFolder own = NodeData.lock(config)) {
      delete(staged);
      NodeData.finishMovingAside(folder);
      List<Path> unreadable;
      boolean upgraded;
      try (DataFolder data = DataFolder.openOffline(staged)) {
        Backup.Summary backup =
            Backup.restore(
                in, data.storage(), keepTokens ? prepare : prepare.andThen(Restore::endTokens));
        DurableStore store = data.storage().store();
        store.open();
        upgraded = SettledMark.format(store) < Stored.FORMAT;
        // The release before could not act on what is found, so it must not run on this.
        SettledMark.raiseFormat(store, Stored.FORMAT);
        store.flush();
        var search = new WithdrawalSearch(config.domain(), store, epoch.get(), backup.index());
        // First, so that a restore which is cut short leaves no node that would start without it.
        unreadable = WithdrawalsFile.write(config, own, search);
      } catch (IOException e) {
        delete(staged);
        throw e;
      }
      Optional<Path> aside = NodeData.replace(folder, staged);
      OwnerFile.claim(folder, config);
      delete(staged);
      return new Restored(
          aside,
          unreadable.stream().map(old -> old.equals(folder) ? aside.orElse(old) : old).toList(),
          upgraded);
    }
  }

  private static byte[] firstLine(int format, String domain) {
    return ("lattice backup " + format + " of " + domain + "\n").getBytes(US_ASCII);
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
