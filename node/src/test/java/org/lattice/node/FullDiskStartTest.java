package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskStartTest {
  private static final String SETTINGS =
      """
      domain = "example.org"
      node = 0
      data = "data"
      relay = "127.0.0.1:1"
      tls = false
      [[nodes]]
      url = "http://127.0.0.1:10"
      address = "127.0.0.1:20"
      """;

  /** A folder in the file's place stands for the full disk, and goes at the first pause. */
  @Test
  void aNodeThatCannotMarkItsFolderTriesAgainAndLeavesNothingBehind(@TempDir Path dir)
      throws Exception {
    NodeConfig config = NodeConfig.read(Files.writeString(dir.resolve("node.toml"), SETTINGS));
    File owner = Files.createDirectories(dir.resolve("data").resolve(OwnerFile.NAME)).toFile();

    NodeData.openOnceWritable(config, Runnable::run, () -> assertThat(owner.delete()).isTrue())
        .close();

    assertThat(owner).content().contains("node 0 of example.org");
    assertThat(dir.resolve("data")).isDirectoryNotContaining("glob:**/.new*");
  }
}
