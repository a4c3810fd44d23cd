package org.lattice.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.FindingsList;
import org.lattice.domain.restore.OldDataSearch;
import org.lattice.domain.restore.Spool;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.local.Folders;
import org.lattice.platform.local.ShardFolders;
import org.lattice.platform.local.ShardFolders.Copy;
import org.lattice.trust.Keyring;
import org.lattice.trust.folder.FileKeyring;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries what a restore has found in old data to the node's start. */
record WithdrawalsFile(Path folder, List<Findings> findings, SpoolFile spool) {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalsFile.class);
  private static final String NAME = "findings";
  private static final String EARLIER_NAME = "withdrawals";

  /**
   * Searches the node's own data, and all that was ever set aside. Returns the folders that could
   * not be read.
   */
  static List<Path> write(NodeConfig config, DataFolder own, OldDataSearch search, SpoolFile spool)
      throws IOException {
    Path folder = config.paths().data();

    List<Path> unreadable = new ArrayList<>();
    ListMultimap<Integer, OldDataSearch.Folder> earlier = ArrayListMultimap.create();
    for (Together together : oldData(folder)) {
      int unreadableBefore = unreadable.size();
      Keyring keyring = FileKeyring.open(config.paths().keys());
      int node = OwnerFile.node(together.folder()).orElse(config.index());
      // A restore may change the number of nodes, and leaves what was left behind to the new owner.
      boolean alone =
          !together.leftBehind()
              && OwnerFile.nodes(together.folder()).orElse(config.nodes().size()) == 1;
      OldDataSearch.Folder reader =
          search.nextFolder(alone ? OptionalInt.empty() : OptionalInt.of(node));
      for (Copy copy :
          together.copies().stream().sorted(comparingInt(Copy::shard).reversed()).toList()) {
        Path part = copy.folder();
        try (DataFolder aside = part.equals(folder) ? null : DataFolder.openOffline(part)) {
          if (!reader.read(copy.shard(), requireNonNullElse(aside, own).storage(), keyring)) {
            unreadable.add(part);
          }
        } catch (Spool.Failure e) {
          throw e.getCause();
        } catch (IOException | RuntimeException e) {
          // Damage of any kind may be the very reason for the restore.
          LOG.debug("Cannot read {}", part, e);
          unreadable.add(part);
        }
      }
      if (unreadable.size() > unreadableBefore && !together.leftBehind()) {
        earlier.removeAll(node).forEach(OldDataSearch.Folder::doubtBlocks);
      }
      earlier.put(node, reader);
    }
    // Data that is set aside takes its owner's file along, so this was deleted.
    if (!NodeData.holdsData(folder)) {
      OwnerFile.node(folder)
          .ifPresent(node -> earlier.get(node).forEach(OldDataSearch.Folder::doubtBlocks));
    }
    FindingsList.Builder list = FindingsList.newBuilder().addAllFindings(search.findings());
    spool.sync();
    list.setSpool(spool.name());
    Path staged = folder.resolve(NAME + ".new");
    Files.write(staged, list.build().toByteArray(), CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(staged, folder.resolve(NAME), ATOMIC_MOVE);
    Files.deleteIfExists(folder.resolve(EARLIER_NAME));
    spool.deleteOthers();
    Folders.sync(folder);
    return unreadable;
  }

  /** Copies within one node's folder. */
  private record Together(Path folder, List<Copy> copies, boolean leftBehind) {}

  private static List<Together> oldData(Path folder) throws IOException {
    List<Together> all = new ArrayList<>();
    for (Path aside : NodeData.setAsideFolders(folder)) {
      all.add(new Together(aside, new ShardFolders(aside).copies(), false));
      all.add(new Together(aside, new ShardFolders(aside).leftBehind(), true));
    }
    ShardFolders own = new ShardFolders(folder);
    if (NodeData.holdsData(folder)) {
      all.add(new Together(folder, own.copies(), false));
    }
    all.add(new Together(folder, own.leftBehind(), true));
    all.removeIf(together -> together.copies().isEmpty());
    return all;
  }

  static WithdrawalsFile read(Path folder) throws IOException {
    if (Files.exists(folder.resolve(EARLIER_NAME))) {
      throw new IOException(
          "release 0.3.0 restored "
              + folder
              + ". Start it with that release until it serves, or restore all nodes again");
    }
    Path file = folder.resolve(NAME);
    FindingsList list =
        Files.exists(file)
            ? FindingsList.parseFrom(Files.readAllBytes(file))
            : FindingsList.getDefaultInstance();
    SpoolFile spool = new SpoolFile(folder, list.getSpool());
    spool.deleteOthers();
    return new WithdrawalsFile(folder, list.getFindingsList(), spool);
  }

  /** Logging them again would change nothing, so a failure costs only time. */
  void delete() {
    try {
      Files.deleteIfExists(folder.resolve(NAME));
      Folders.sync(folder);
      spool.delete();
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", folder.resolve(NAME), e);
    }
  }
}
