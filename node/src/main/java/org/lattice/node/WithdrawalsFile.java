package org.lattice.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.admin.WithdrawalSearch;
import org.lattice.domain.proto.LedgerProto.Withdrawal;
import org.lattice.domain.proto.LedgerProto.WithdrawalList;
import org.lattice.platform.Store;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.local.Folders;
import org.lattice.replication.Leftovers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the access that was taken away after a backup from the restore to the node's start. */
final class WithdrawalsFile {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalsFile.class);
  private static final String NAME = "withdrawals";

  private WithdrawalsFile() {}

  /**
   * Searches the node's own data, and all that was ever set aside. Returns the folders that could
   * not be read.
   */
  static List<Path> write(
      NodeConfig config, DataFolder own, Store restored, WithdrawalSearch.Moment backup)
      throws IOException {
    Path folder = config.paths().data();
    WithdrawalList.Builder list = WithdrawalList.newBuilder();
    List<Path> unreadable = new ArrayList<>();
    List<Path> olds = new ArrayList<>(NodeData.setAsideFolders(folder));
    if (NodeData.holdsData(folder)) {
      olds.add(folder);
    }
    for (Path old : olds) {
      try (DataFolder aside = old.equals(folder) ? null : DataFolder.open(old, Runnable::run);
          Leftovers leftovers = new Leftovers(requireNonNullElse(aside, own).storage())) {
        leftovers.open();
        List<Withdrawal> found = WithdrawalSearch.run(config.domain(), restored, backup, leftovers);
        list.addAllWithdrawals(WithdrawalSearch.datedAfter(list.getWithdrawalsList(), found));
        if (!leftovers.isWhole()) {
          unreadable.add(old);
        }
      } catch (IOException | RuntimeException e) {
        // Damage of any kind may be the very reason for the restore.
        LOG.debug("Cannot read {}", old, e);
        unreadable.add(old);
      }
    }
    if (list.getWithdrawalsCount() == 0) {
      Files.deleteIfExists(folder.resolve(NAME));
    } else {
      Path staged = folder.resolve(NAME + ".new");
      Files.write(staged, list.build().toByteArray(), CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(staged, folder.resolve(NAME), ATOMIC_MOVE);
    }
    Folders.sync(folder);
    return unreadable;
  }

  static List<Withdrawal> read(Path folder) throws IOException {
    Path file = folder.resolve(NAME);
    return Files.exists(file)
        ? WithdrawalList.parseFrom(Files.readAllBytes(file)).getWithdrawalsList()
        : List.of();
  }

  /** Logging them again would change nothing, so a failure costs only time. */
  static void delete(Path folder) {
    try {
      Files.deleteIfExists(folder.resolve(NAME));
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", folder.resolve(NAME), e);
    }
  }
}
