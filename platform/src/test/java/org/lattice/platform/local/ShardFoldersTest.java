package org.lattice.platform.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.StorageException;

class ShardFoldersTest {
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
}
