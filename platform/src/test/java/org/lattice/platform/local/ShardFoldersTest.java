package org.lattice.platform.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;

class ShardFoldersTest {
  @Test
  void aStartDeletesTheFolderOfAForkThatWasCutShort(@TempDir Path root) throws IOException {
    Path staged = root.resolve("shards/1.unfinished");
    Files.createFile(Files.createDirectories(staged.resolve("store")).resolve("1.sst"));

    new ShardFolders(root).prune();

    assertThat(staged).doesNotExist();
  }

  @Test
  void aForkThatFailsLeavesNoFolder(@TempDir Path root) throws IOException {
    ShardFolders folders = new ShardFolders(root);
    try (DataFolder parent = folders.open(1, Runnable::run)) {
      parent.storage().store().open();
      Consumer<Storage> failing =
          _ -> {
            throw StorageException.unavailable("the disk is full", new IOException());
          };

      assertThatThrownBy(() -> folders.fork(parent, 2, failing)).hasMessage("the disk is full");
    }

    assertThat(root.resolve("shards/2.unfinished")).doesNotExist();
  }

  @Test
  void aFolderThatCannotBeMadeFailsOnlyItsFilesAndOnlyUntilItCan(@TempDir Path root)
      throws IOException {
    Path obstacle = Files.createFile(root.resolve(ShardFolders.NAME));
    ShardFolders folders = new ShardFolders(root);
    try (DataFolder data = folders.open(1, Runnable::run)) {
      assertThatThrownBy(data.storage().store()::open)
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("cannot make " + folders.of(1));

      Files.delete(obstacle);
      data.storage().disk().open("state").close();

      assertThat(folders.of(1).resolve("store")).isDirectory();
    }
  }

  @Test
  void aFolderThatIsMadeLateKeepsItsMemory(@TempDir Path root) throws IOException {
    Path obstacle = Files.createFile(root.resolve(ShardFolders.NAME));
    ShardFolders folders = new ShardFolders(root);
    try (DataFolder data = folders.open(1, Runnable::run)) {
      folders.open(2, Runnable::run).close(); // It sweeps the memory of missing folders away.
      Files.delete(obstacle);
      data.storage().store().open();
      data.storage().memory().putLong(0, 7);
    }

    assertThat(memoryOf(folders)).isEqualTo(7);
  }

  @Test
  void aFolderThatTakesNoNameOpensOnceItDoesAndThenKeepsItsMemory(@TempDir Path root)
      throws IOException {
    ShardFolders folders = new ShardFolders(root);
    Path obstacle = Files.createDirectories(folders.of(1).resolve("memory/obstacle"));
    try (DataFolder data = folders.open(1, Runnable::run)) {
      assertThatThrownBy(data.storage().store()::open)
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.kind()).isEqualTo(StorageException.Kind.UNAVAILABLE));

      Files.delete(obstacle);
      data.storage().store().open();
      data.storage().memory().putLong(0, 7);
    }

    assertThat(memoryOf(folders)).isEqualTo(7);
  }

  private static long memoryOf(ShardFolders folders) throws IOException {
    try (DataFolder data = folders.open(1, Runnable::run)) {
      return data.storage().memory().getLong(0);
    }
  }
}
